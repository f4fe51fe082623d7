package nearjoin.join.signatures.cell;

import java.util.Arrays;
import nearjoin.join.signatures.cell.storage.RowView;

/** Two row numbers in one long, whichever order they came in. */
final class RowPairs {
  private RowPairs() {}

  static long of(int row, int other) {
    return (long) Math.min(row, other) << Integer.SIZE | Math.max(row, other);
  }

  static int low(long pair) {
    return (int) (pair >>> Integer.SIZE);
  }

  static int high(long pair) {
    return (int) pair;
  }

  /** The pairs' ids end to end, the lower of each first, in an order that no timing affects. */
  static long[] toIds(long[] pairs, RowView view) {
    Arrays.sort(pairs);
    long[] ids = new long[2 * pairs.length];
    for (int i = 0; i < pairs.length; i++) {
      long a = view.idOf(low(pairs[i]));
      long b = view.idOf(high(pairs[i]));
      ids[2 * i] = Math.min(a, b);
      ids[2 * i + 1] = Math.max(a, b);
    }
    return ids;
  }
}
