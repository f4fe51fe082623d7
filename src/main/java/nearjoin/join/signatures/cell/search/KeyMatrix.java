package nearjoin.join.signatures.cell.search;

import java.util.function.IntConsumer;

/**
 * A few hundred held rows in order of size, transposed: for each rank, a bit for each row that has
 * it. Neighbouring rows are in different words, so that no write waits for the one before.
 */
final class KeyMatrix {
  private final int words;
  private final int wordBits;
  private final int[] rows;
  private long[] copies = {};
  int count;

  /** Keeps the compiler from dropping the reads that fetch rows into the cache. */
  long touched;

  KeyMatrix(int words) {
    this.words = words;
    wordBits = Integer.numberOfTrailingZeros(words);
    rows = new int[words * Long.SIZE];
  }

  int capacity() {
    return rows.length;
  }

  /** Takes some of the {@link HeldCopies} that a queue lists. */
  void select(long[] heldCopies, int[] queue, int from, int to) {
    copies = heldCopies;
    count = to - from;
    System.arraycopy(queue, from, rows, 0, count);
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += heldCopies[queue[i]] + heldCopies[queue[i] + HeldCopies.USUAL_LONGS];
    }
    touched = sum;
  }

  void fill(int slot, Columns columns) {
    MatrixMemory.clear(slot, columns.unread());
    long[] from = copies;
    for (int row = 0; row < count; row++) {
      int base = MatrixMemory.base(slot, row & (words - 1));
      long bit = 1L << (row >>> wordBits);
      int at = rows[row];
      int last = at + HeldCopies.longs(from[at]);
      do {
        long four = from[++at];
        MatrixMemory.set(base, four, bit);
        MatrixMemory.set(base, four >>> 16, bit);
        MatrixMemory.set(base, four >>> 32, bit);
        MatrixMemory.set(base, four >>> 48, bit);
      } while (Integer.compareUnsigned(at, last) < 0);
    }
  }

  /** Makes a set of the rows in a range. */
  void range(int firstRow, int endRow, long[] set) {
    for (int word = 0; word < words; word++) {
      set[word] = bitsBelow(endRow, word) & ~bitsBelow(firstRow, word);
    }
  }

  /** Gives each row in a set. */
  void forEach(long[] sets, int from, IntConsumer action) {
    for (int word = 0; word < words; word++) {
      for (long rest = sets[from + word]; rest != 0; rest &= rest - 1) {
        action.accept(Long.numberOfTrailingZeros(rest) << wordBits | word);
      }
    }
  }

  /** How many of a probe's columns have this row. */
  int count(int slot, int row, long[] records, int from, int to) {
    int base = MatrixMemory.base(slot, row & (words - 1));
    long total = 0;
    for (int at = from; at < to; at++) {
      for (int shift = 0; shift < Long.SIZE; shift += Character.SIZE) {
        total += MatrixMemory.get(base, records[at] >>> shift) >>> (row >>> wordBits) & 1;
      }
    }
    return (int) total;
  }

  int address(int row) {
    return HeldCopies.address(copies[rows[row]]);
  }

  /** The lowest last rank in a range of rows. */
  int firstEnd(int firstRow, int endRow) {
    int lowest = Integer.MAX_VALUE;
    for (int row = firstRow; row < endRow; row++) {
      lowest = Math.min(lowest, HeldCopies.lastRank(copies[rows[row]]));
    }
    return lowest;
  }

  int size(int row) {
    return HeldCopies.size(copies[rows[row]]);
  }

  /** How many rows are smaller than this. */
  int rowsBelow(int size) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (size(middle) < size) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long bitsBelow(int row, int word) {
    int bits = (row - word + words - 1) >>> wordBits;
    return bits >= Long.SIZE ? -1 : (1L << bits) - 1;
  }
}
