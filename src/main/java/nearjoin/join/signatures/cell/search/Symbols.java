package nearjoin.join.signatures.cell.search;

/**
 * A {@link KeyJoin} knows each rank by a symbol of ten bits. Ranks may share one, which only makes
 * rows seem more alike. A long holds six, the first in its low bits, and zeros pad the last.
 */
final class Symbols {
  static final int BITS = 10;
  static final int COUNT = 1 << BITS;
  static final int PER_LONG = 6;

  /** A symbol's low bits are its column in a {@link KeyMatrix}. Only padding has column 0. */
  static final int COLUMNS = COUNT / 2;

  /** Gives a rank's repeats other symbols, so that one token does not count twice. */
  private static final int REPEAT_SHIFT = 181;

  private static final long LOW_BITS = 0x0004_0100_4010_0401L;
  private static final long HIGH_BITS = LOW_BITS << (BITS - 1);

  private Symbols() {}

  /**
   * @param earlier how often the row has had this rank before
   */
  static int of(int rank, int earlier) {
    int symbol = (rank + earlier * REPEAT_SHIFT) & (COUNT - 1);
    return symbol | (((symbol & (COLUMNS - 1)) - 1) >> 31 & (COLUMNS - 1));
  }

  /** Writes the symbols of some longs, with their padding. */
  static void unpack(long[] longs, int from, int count, int[] into) {
    for (int i = 0; i < count; i++) {
      long six = longs[from + i];
      int at = i * PER_LONG;
      into[at] = (int) six & (COUNT - 1);
      into[at + 1] = (int) (six >>> BITS) & (COUNT - 1);
      into[at + 2] = (int) (six >>> 2 * BITS) & (COUNT - 1);
      into[at + 3] = (int) (six >>> 3 * BITS) & (COUNT - 1);
      into[at + 4] = (int) (six >>> 4 * BITS) & (COUNT - 1);
      into[at + 5] = (int) (six >>> 5 * BITS) & (COUNT - 1);
    }
  }

  /** The symbol at a position below 64, of those that begin at an index. */
  static int at(long[] longs, int from, int position) {
    int index = position * 43 >>> 8; // Divides by six.
    return (int) (longs[from + index] >>> (position - index * PER_LONG) * BITS) & (COUNT - 1);
  }

  /** 1 if one of four longs has the symbol, or else 0. */
  static int occurs(int symbol, long[] longs, int from) {
    long six = symbol * LOW_BITS;
    long zeros =
        borrows(longs[from] ^ six)
            | borrows(longs[from + 1] ^ six)
            | borrows(longs[from + 2] ^ six)
            | borrows(longs[from + 3] ^ six);
    return (int) (-(zeros & HIGH_BITS) >>> 63);
  }

  private static long borrows(long six) {
    return (six - LOW_BITS) & ~six;
  }
}
