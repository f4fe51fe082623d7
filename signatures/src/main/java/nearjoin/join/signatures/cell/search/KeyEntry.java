package nearjoin.join.signatures.cell.search;

/**
 * A row under the first symbols of a key, in a long: its number among the {@link PackedRows} (28
 * bits), its size (9), the last symbol so far (10), that symbol's position (6), how many of the
 * following symbols of its part may continue the key (6), and the fewest skips that the row has
 * against a partner for which this key is needed (5).
 */
final class KeyEntry {
  static final int SYMBOL_SHIFT = 17;

  /** An entry with a whole key has the second symbol in place of the position and the count. */
  static final int SECOND_SHIFT = 5;

  private static final int MOST_SKIPS = (1 << 5) - 1;
  private static final int SIZE_SHIFT = SYMBOL_SHIFT + Symbols.BITS;
  private static final int ROW_SHIFT = 36;
  private static final long STEP_BITS = (1L << SIZE_SHIFT) - 1 - MOST_SKIPS;

  private KeyEntry() {}

  static long of(int row, int size, int skips) {
    return (long) row << ROW_SHIFT | (long) size << SIZE_SHIFT | Math.min(skips, MOST_SKIPS);
  }

  /** The same row, one symbol further. */
  static long at(long entry, int symbol, int position, int following) {
    return (entry & ~STEP_BITS) | (symbol << SYMBOL_SHIFT | position << 11 | following << 5);
  }

  static long withKey(long entry, int first, int second) {
    return entry | (first << SYMBOL_SHIFT | second << SECOND_SHIFT);
  }

  static long withMoreSkips(long entry, int more) {
    return entry + Math.min(more, MOST_SKIPS - skips(entry));
  }

  static long withRow(long entry, int row) {
    return (long) row << ROW_SHIFT | (entry & ((1L << ROW_SHIFT) - 1));
  }

  static int row(long entry) {
    return (int) (entry >>> ROW_SHIFT);
  }

  static int size(long entry) {
    return (int) (entry >>> SIZE_SHIFT) & (SizeCensus.SIZES - 1);
  }

  static int position(long entry) {
    return (int) entry >>> 11 & 0x3f;
  }

  static int following(long entry) {
    return (int) entry >>> 5 & 0x3f;
  }

  static int skips(long entry) {
    return (int) entry & MOST_SKIPS;
  }

  /** The first index from which the rows have at least this size. They must be in order. */
  static int firstOfSize(long[] entries, int from, int to, int size) {
    int low = from;
    for (int left = to - from; left > 0; left >>>= 1) {
      // In arithmetic, since no branch on this could be predicted.
      low += (size(entries[low + (left >>> 1)]) - size) >> 31 & (left + 1) >>> 1;
    }
    return low;
  }

  /** Where the rows end that have the size of the first. */
  static int endOfSize(long[] entries, int from, int to) {
    int size = size(entries[from]);
    int step = 8;
    while (step < to - from && size(entries[from + step]) == size) {
      step *= 8;
    }
    return firstOfSize(entries, from + 1, Math.min(to, from + step), size + 1);
  }

  /** The first index from which the rows have at least this number. */
  static int firstOfRow(long[] entries, int from, int to, int row) {
    int low = from;
    for (int left = to - from; left > 0; left >>>= 1) {
      low += (row(entries[low + (left >>> 1)]) - row) >> 31 & (left + 1) >>> 1;
    }
    return low;
  }
}
