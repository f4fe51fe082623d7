package nearjoin.join.signatures.cell.search;

import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Finds the pairs of a group that share no further rank. The signature that ends first must then be
 * able to skip all that it has left, and the other all that it has up to that end. So the first
 * kind is sorted by its last rank and halved, and each half keeps the partners that can last so
 * far.
 */
final class ExhaustedPairs {
  private static final int SCANNED_ROWS = 64;

  private final Workspace workspace;
  private final CommonRanks common;
  private final Consumer<Group> visit;

  private ExhaustedPairs(Workspace workspace, CommonRanks common, Consumer<Group> visit) {
    this.workspace = workspace;
    this.common = common;
    this.visit = visit;
  }

  static void search(Workspace workspace, Group group, Consumer<Group> visit) {
    ExhaustedPairs search = new ExhaustedPairs(workspace, group.common(), visit);
    search.narrow(search.exhausted(group.left(), group.right()), group.right());
    if (!group.self()) {
      search.narrow(search.exhausted(group.right(), group.left()), group.left());
    }
  }

  /** The rows that can skip all their unknown ranks, by their last rank. */
  private Rows exhausted(Rows side, Rows other) {
    Rows.Test canSkipAll =
        (data, at) ->
            Row.length(data, at) - common.count()
                <= workspace.bounds.mostSkips(Row.size(data, at), other.leastSize());
    Rows rows = side.split(canSkipAll, workspace.workers).with();
    long[] order = new long[rows.count()];
    Arrays.setAll(order, i -> (long) Row.lastRank(rows.data(), rows.address(i)) << 32 | i);
    Arrays.sort(order);
    for (int i = 0; i < order.length; i++) {
      long entry = rows.entry((int) order[i]);
      order[i] = Row.withSkips(entry, Row.length(rows.data(), Row.address(entry)) - common.count());
    }
    return rows.withEntries(order, 0, order.length);
  }

  private void narrow(Rows ending, Rows others) {
    int count = ending.count();
    if (count == 0) {
      return;
    }
    int firstEnd = Row.lastRank(ending.data(), ending.address(0));
    int lastEnd = Row.lastRank(ending.data(), ending.address(count - 1));
    Rows partners = partners(ending, firstEnd, others);
    if (count <= SCANNED_ROWS || partners.count() <= SCANNED_ROWS || firstEnd == lastEnd) {
      visit.accept(new Group(ending, partners, false, common, true));
    } else {
      workspace.workers.forEach(
          2, half -> narrow(ending.slice(half * (count / 2), count >> (1 - half)), partners));
    }
  }

  private Rows partners(Rows ending, int firstEnd, Rows others) {
    int leastSize = Integer.MAX_VALUE;
    int largestPartner = 0;
    for (int i = 0; i < ending.count(); i++) {
      int size = Row.size(ending.data(), ending.address(i));
      int reach = workspace.bounds.largestPartner(size, Row.leastSkips(ending.entry(i)));
      leastSize = Math.min(leastSize, size);
      largestPartner = Math.max(largestPartner, reach);
    }
    char[] data = others.data();
    long[] kept = new long[others.count()];
    int count = 0;
    for (int i = 0; i < others.count(); i++) {
      int at = others.address(i);
      int size = Row.size(data, at);
      if (size <= largestPartner && Row.lastRank(data, at) >= firstEnd) {
        long entry =
            Row.withSkips(others.entry(i), Row.countUpTo(data, at, firstEnd) - common.count());
        if (workspace.bounds.largestPartner(size, Row.leastSkips(entry)) >= leastSize) {
          kept[count++] = entry;
        }
      }
    }
    return others.withEntries(kept, 0, count);
  }
}
