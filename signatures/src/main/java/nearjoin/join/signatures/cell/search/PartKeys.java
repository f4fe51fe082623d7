package nearjoin.join.signatures.cell.search;

import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Groups rows by two or three common ranks at once: the first of one part that a pair shares. See
 * {@link Parts}. A row then needs a key only for ranks of one part, which makes a fraction of the
 * entries that as many plain steps would. Every pair must be sure to share enough ranks.
 *
 * <p>The first rank is the bucket's key. The last travels in the entry's low 16 bits, and the
 * middle one of three in its high 16 bits, in place of the skips.
 */
final class PartKeys extends Descent {
  private static final int LAST_SHIFT = 0;
  private static final int MIDDLE_SHIFT = 48;

  private final Parts parts;

  PartKeys(Workspace workspace, Group group, double entries, Parts parts) {
    super(workspace, group, entries);
    this.parts = parts;
  }

  @Override
  void write(Rows rows, int leastPartnerSize, int pass, Buckets.Writer out) {
    char[] data = rows.data();
    int[] counts = new int[parts.count()];
    char[][] earlier = new char[parts.count()][16];
    for (int i = 0; i < rows.count(); i++) {
      int at = rows.address(i);
      int mostSkips = workspace.bounds.mostSkips(Row.size(data, at), leastPartnerSize);
      int end = Math.min(Row.length(data, at), mostSkips + parts.spare() + 1);
      Arrays.fill(counts, 0);
      // Before a key's last rank, each part has too few common ranks for one. The rest are skips.
      int mostCommon = 0;
      for (int next = group.common().start(data, rows.entry(i)); next < end; next++) {
        char rank = data[at + next];
        int part = parts.of(rank);
        int count = counts[part]++;
        if (count == earlier[part].length) {
          earlier[part] = Arrays.copyOf(earlier[part], 2 * count);
        }
        earlier[part][count] = rank;
        if (count < parts.keyRanks() - 1) {
          mostCommon++;
        } else if (next - mostCommon <= mostSkips && isInPass(rank, pass)) {
          writeKeys(earlier[part], count, at, next - mostCommon, out);
        }
      }
    }
  }

  /** Of a rank that repeats, a pair shares the first occurrences. So no key is written twice. */
  private void writeKeys(char[] ranks, int last, int at, int skips, Buckets.Writer out) {
    int from = ranks[last] == ranks[last - 1] ? last - 1 : 0;
    if (parts.keyRanks() == 2) {
      writeFirstRanks(ranks, from, last, Row.entry(at, ranks[last], skips), out);
      return;
    }
    for (int middle = Math.max(1, from); middle < last; middle++) {
      from = ranks[middle] == ranks[middle - 1] ? middle - 1 : 0;
      writeFirstRanks(ranks, from, middle, Row.entry(at, ranks[last], ranks[middle]), out);
    }
  }

  private static void writeFirstRanks(
      char[] ranks, int from, int to, long entry, Buckets.Writer out) {
    for (int first = from; first < to; first++) {
      if (first == 0 || ranks[first] != ranks[first - 1]) {
        out.add(ranks[first], entry);
      }
    }
  }

  @Override
  void visitBucket(int first, Group bucket, Consumer<Group> visit) {
    if (parts.keyRanks() == 2) {
      FieldSort.split(
          workspace, bucket, LAST_SHIFT, (last, keyed) -> visit.accept(keyed(keyed, first, last)));
      return;
    }
    FieldSort.split(
        workspace,
        bucket,
        MIDDLE_SHIFT,
        (middle, some) ->
            FieldSort.split(
                workspace,
                some,
                LAST_SHIFT,
                (last, keyed) -> visit.accept(keyed(keyed, first, middle, last))));
  }

  private Group keyed(Group child, int... ranks) {
    char[] key = new char[ranks.length];
    for (int i = 0; i < key.length; i++) {
      key[i] = (char) ranks[i];
    }
    return child.knowing(group.common().key(parts, key));
  }
}
