package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * Renumbers ranks, with the rarest first. The distance of two whole signatures does not depend on
 * the order, and in a crowd the order that all offices share has put common tokens among rare ones.
 */
final class FrequencyOrder {
  private static final int RANKS = 1 << Character.SIZE;
  private static final int SAMPLE_ROWS = 1 << 14;

  private final char[] renumbered = new char[RANKS];

  FrequencyOrder(Rows rows) {
    Rows sample = rows.spread(Math.min(rows.count(), SAMPLE_ROWS));
    long[] order = new long[RANKS];
    Arrays.setAll(order, rank -> rank);
    for (int i = 0; i < sample.count(); i++) {
      int at = sample.address(i);
      for (int position = 0; position < Row.length(rows.data(), at); position++) {
        order[rows.data()[at + position]] += RANKS;
      }
    }
    Arrays.sort(order);
    for (int i = 0; i < RANKS; i++) {
      renumbered[(char) order[i]] = (char) i;
    }
  }

  /** Changes the rows in place. They must all be whole, and have no local ranks afterwards. */
  void apply(Rows rows, Workers workers) {
    char[] data = rows.data();
    workers.forEach(
        Math.ceilDiv(rows.count(), Rows.TASK_ROWS),
        task -> {
          int from = task * Rows.TASK_ROWS;
          for (int i = from; i < Math.min(rows.count(), from + Rows.TASK_ROWS); i++) {
            int at = rows.address(i);
            int end = at + Row.length(data, at);
            for (int position = at; position < end; position++) {
              data[position] = renumbered[data[position]];
            }
            Arrays.sort(data, at, end);
          }
        });
  }
}
