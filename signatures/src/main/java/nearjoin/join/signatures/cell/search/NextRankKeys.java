package nearjoin.join.signatures.cell.search;

import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Groups rows by their next common rank: the prefix filter, applied to what is left of them. A row
 * enters the group of each rank that it can reach with the skips it has left. Pairs that have no
 * next common rank are left to {@link ExhaustedPairs}.
 */
final class NextRankKeys extends Descent {
  static final int ALL_RANKS = 1 << Character.SIZE;

  private final int rankLimit;
  private final IntPredicate wanted;

  /** Makes the groups of the ranks below a limit. */
  NextRankKeys(Workspace workspace, Group group, double entries, int rankLimit) {
    this(workspace, group, entries, rankLimit, _ -> true);
  }

  /** The same, for only some of those ranks. */
  NextRankKeys(
      Workspace workspace, Group group, double entries, int rankLimit, IntPredicate wanted) {
    super(workspace, group, entries);
    this.rankLimit = rankLimit;
    this.wanted = wanted;
  }

  @Override
  boolean isMostOfTheWork() {
    return rankLimit == ALL_RANKS && super.isMostOfTheWork();
  }

  @Override
  void write(Rows rows, int leastPartnerSize, int pass, Buckets.Writer out) {
    char[] data = rows.data();
    char[] known = group.common().ranks();
    for (int i = 0; i < rows.count(); i++) {
      long entry = rows.entry(i);
      int at = Row.address(entry);
      int length = Row.length(data, at);
      int mostSkips = workspace.bounds.mostSkips(Row.size(data, at), leastPartnerSize);
      int common = group.common().passed();
      int previous = -1;
      for (int next = group.common().start(data, entry);
          next < length && next - common <= mostSkips;
          next++) {
        int rank = data[at + next];
        if (rank >= rankLimit) {
          break;
        } else if (common < known.length && known[common] == rank) {
          common++;
        } else if (rank != previous) {
          previous = rank;
          if (isInPass(rank, pass) && wanted.test(rank)) {
            out.add(rank, Row.entry(at, next + 1, Math.max(next - common, Row.leastSkips(entry))));
          }
        }
      }
    }
  }

  @Override
  void visitBucket(int key, Group bucket, Consumer<Group> visit) {
    visit.accept(bucket.knowing(group.common().step(key)));
  }
}
