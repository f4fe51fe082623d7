package nearjoin.join.signatures.cell.search;

import java.util.concurrent.atomic.AtomicLongArray;

/** Some rows of one array, by address. Thread-safe. */
final class RowSet {
  private final AtomicLongArray bits;
  private volatile boolean isEmpty = true;

  RowSet(char[] data) {
    bits = new AtomicLongArray(data.length / Row.HEADER / Long.SIZE + 1);
  }

  void add(int at) {
    if (!contains(at)) {
      int index = at / Row.HEADER;
      bits.accumulateAndGet(index >>> 6, 1L << index, (a, b) -> a | b);
      isEmpty = false;
    }
  }

  /** Those of these rows that it has. */
  Rows among(Rows rows, Workers workers) {
    return isEmpty ? rows.slice(0, 0) : rows.split((_, at) -> contains(at), workers).with();
  }

  private boolean contains(int at) {
    int index = at / Row.HEADER;
    return (bits.get(index >>> 6) >>> index & 1) != 0;
  }
}
