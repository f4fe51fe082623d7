package nearjoin.join.signatures.cell.search;

import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * A {@link KeyJoin} knows each rank by a symbol of ten bits. Ranks may share one, which only makes
 * rows seem more alike. A symbol's low bits are its column in a {@link KeyMatrix}, so a row stores
 * it as a <em>code</em>: times the longs in a column. Only padding has columns 0 and 1.
 */
final class Symbols {
  static final int BITS = 10;
  static final int COUNT = 1 << BITS;
  static final int COLUMNS = COUNT / 2;

  /** Takes a code to where its column starts. */
  static final int COLUMN_MASK = (COLUMNS - 1) << ProbeFilter.WORD_BITS;

  /** Pads a probe with a skip, since no held row has its column. */
  static final char SKIP = (char) (1 << ProbeFilter.WORD_BITS);

  /** The chars in a cache line. */
  static final int LINE = 32;

  /**
   * Gives each repeat of a rank its own symbol, so that a row is listed and counted only once under
   * it.
   */
  private static final short REPEAT_SHIFT = 181;

  private static final short PART_FACTOR = (short) (0x9e38 >>> ProbeFilter.WORD_BITS);
  private static final VectorSpecies<Short> SPECIES = ProbeFilter.SPECIES.withLanes(short.class);
  private static final int LANES = SPECIES.length();
  private static final ShortVector POSITIONS = ShortVector.zero(SPECIES).addIndex(1);

  private Symbols() {}

  static int ofCode(int code) {
    return code >>> ProbeFilter.WORD_BITS & (COUNT - 1);
  }

  static int code(int symbol) {
    return symbol << ProbeFilter.WORD_BITS;
  }

  /** The symbol of a rank that the row has had so many times before. */
  static int of(int rank, int earlier) {
    int symbol = (rank + earlier * REPEAT_SHIFT) & (COUNT - 1);
    return (symbol & (COLUMNS - 2)) == 0 ? symbol | (COLUMNS - 2) : symbol;
  }

  /** Deals the symbols into up to 256 parts. */
  static int part(int code, int parts) {
    return (((char) (code * PART_FACTOR) >>> Byte.SIZE) * parts) >>> Byte.SIZE;
  }

  /**
   * Writes the codes of some ranks, and pads them. It reads one char before, and as far as it pads.
   */
  static void encode(char[] ranks, int from, int count, int padded, char[] into, int at) {
    long repeated = 0;
    for (int i = 0; Integer.compareUnsigned(i, padded) < 0; i += LANES) {
      ShortVector some = ShortVector.fromCharArray(SPECIES, ranks, from + i);
      VectorMask<Short> repeats =
          some.eq(ShortVector.fromCharArray(SPECIES, ranks, from + i - 1))
              .and(POSITIONS.compare(GE, (short) (1 - i)));
      ShortVector symbols = some.blend(some.add(REPEAT_SHIFT), repeats).and((short) (COUNT - 1));
      symbols
          .blend(
              symbols.or((short) (COLUMNS - 2)), symbols.and((short) (COLUMNS - 2)).eq((short) 0))
          .lanewise(LSHL, ProbeFilter.WORD_BITS)
          .blend((short) 0, POSITIONS.compare(GE, (short) (count - i)))
          .intoCharArray(into, at + i);
      repeated |= repeats.toLong() << i;
    }
    // The vectors took every repeat for the first. Few rows have a rank three times.
    for (long later = repeated & repeated << 1 & ((1L << count) - 1);
        later != 0;
        later &= later - 1) {
      int i = Long.numberOfTrailingZeros(later);
      int earlier = Long.numberOfLeadingZeros(~repeated << (Long.SIZE - 1 - i));
      into[at + i] = (char) code(of(ranks[from + i], earlier));
    }
  }

  static void copyLine(char[] source, int from, char[] target, int to) {
    for (int i = 0; i < LINE; i += LANES) {
      ShortVector.fromCharArray(SPECIES, source, from + i).intoCharArray(target, to + i);
    }
  }

  /** A bit for each char of a line that is this symbol's code. */
  static long positionsOf(int symbol, char[] rows, int from) {
    long bits = 0;
    for (int i = 0; i < LINE; i += LANES) {
      bits |=
          ShortVector.fromCharArray(SPECIES, rows, from + i).eq((short) code(symbol)).toLong() << i;
    }
    return bits;
  }

  /** A bit for each char of a line that is of this {@link #part}. */
  static long positionsIn(int part, int parts, char[] rows, int from) {
    long bits = 0;
    for (int i = 0; i < LINE; i += LANES) {
      ShortVector hashes = ShortVector.fromCharArray(SPECIES, rows, from + i).mul(PART_FACTOR);
      ShortVector own =
          hashes.lanewise(LSHR, Byte.SIZE).mul((short) parts).lanewise(LSHR, Byte.SIZE);
      bits |= own.eq((short) part).toLong() << i;
    }
    return bits;
  }
}
