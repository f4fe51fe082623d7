package nearjoin.join.signatures.cell.search;

import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.XOR;
import static nearjoin.join.signatures.cell.search.MatrixMemory.BITS;
import static nearjoin.join.signatures.cell.search.MatrixMemory.MASK;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * The innermost loops of a {@link KeyJoin}. It adds up the columns of a probe's ranks, in counters
 * of one bit for each held row, and notes the rows that reach a small count. A matrix has as many
 * rows as a vector has bits.
 */
final class ProbeFilter {
  static final int MOST_COUNT = 8;

  /** A long has the indexes of so many columns. */
  static final int PER_LONG = 4;

  /** Ranks are translated so many at a time. */
  static final int STEP = 8;

  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Short> RANKS = ShortVector.SPECIES_128;
  private static final short[] POSITIONS = {0, 1, 2, 3, 4, 5, 6, 7};
  private static final int SHIFT = Integer.numberOfTrailingZeros(SPECIES.length());

  /** The longs in a column. */
  static final int WORDS = SPECIES.length();

  private ProbeFilter() {}

  /**
   * Writes the columns of some ranks, and then a filler, up to a multiple of {@link #STEP} that is
   * at least {@code filled}. It reads the char before the ranks, and as far as it fills.
   */
  static void translate(
      char[] ranks,
      int from,
      int count,
      int filled,
      int filler,
      Columns columns,
      long[] into,
      int at) {
    ShortVector positions = ShortVector.fromArray(RANKS, POSITIONS, 0);
    ShortVector fillers = ShortVector.broadcast(RANKS, (short) filler);
    int i = 0;
    do {
      ShortVector some = ShortVector.fromCharArray(RANKS, ranks, from + i);
      VectorMask<Short> repeats =
          some.eq(ShortVector.fromCharArray(RANKS, ranks, from + i - 1))
              .and(positions.compare(GE, (short) (1 - i)));
      some.blend(some.add((short) Columns.REPEAT_SHIFT), repeats)
          .and((short) (columns.count() - 1))
          .lanewise(LSHL, SHIFT)
          .blend(fillers, positions.compare(GE, (short) (count - i)))
          .reinterpretAsLongs()
          .intoArray(into, at + (i >>> 2));
      i += STEP;
    } while (Integer.compareUnsigned(i, filled) < 0);
  }

  /**
   * Finds the probes that a wanted row shares {@code needed} ranks with, of their first {@code
   * width} and perhaps a few more. Both are at least one. Returns how many it has put in the hits.
   *
   * <p>A vector that the loop carries is only ever an argument. As a receiver its class is unknown
   * without a profile, and the compiler then boxes every vector, which takes a hundred times as
   * long.
   */
  static int run(int slot, Probes probes, int from, int to, int width, int needed, Hits hits) {
    int longs = Math.ceilDiv(width, PER_LONG);
    int base = MatrixMemory.base(slot, 0);
    long[] records = probes.records;
    int stride = probes.stride;
    // The count starts at eight less what is needed.
    long start = (long) MOST_COUNT - needed;
    LongVector startOnes = LongVector.broadcast(SPECIES, -(start & 1));
    LongVector startTwos = LongVector.broadcast(SPECIES, -(start >>> 1 & 1));
    LongVector startFours = LongVector.broadcast(SPECIES, -(start >>> 2 & 1));
    LongVector wanted = LongVector.fromArray(SPECIES, hits.wanted, 0);
    int found = 0;
    int probe = from;
    do {
      LongVector ones = startOnes;
      LongVector twos = startTwos;
      LongVector fours = startFours;
      LongVector eights = LongVector.zero(SPECIES);
      int at = probe * stride + Probes.HEADER;
      int end = at + longs;
      // Unsigned, or the compiler splits this short loop into three.
      do {
        long four = records[at++];
        LongVector a = LongVector.fromArray(SPECIES, BITS, base + ((int) four & MASK));
        LongVector b = LongVector.fromArray(SPECIES, BITS, base + ((int) (four >>> 16) & MASK));
        LongVector c = LongVector.fromArray(SPECIES, BITS, base + ((int) (four >>> 32) & MASK));
        LongVector d = LongVector.fromArray(SPECIES, BITS, base + ((int) (four >>> 48) & MASK));
        LongVector low = a.and(b).or(a.or(b).and(ones));
        ones = a.lanewise(XOR, b).lanewise(XOR, ones);
        LongVector high = c.and(d).or(c.or(d).and(ones));
        ones = c.lanewise(XOR, d).lanewise(XOR, ones);
        LongVector carry = low.and(high).or(low.or(high).and(twos));
        twos = low.lanewise(XOR, high).lanewise(XOR, twos);
        eights = carry.and(fours).or(eights);
        fours = carry.or(fours);
      } while (Integer.compareUnsigned(at, end) < 0);
      eights = wanted.and(eights);
      if (eights.compare(NE, 0).anyTrue()) {
        eights.intoArray(hits.rows, found << SHIFT);
        hits.probes[found++] = probe;
      }
    } while (Integer.compareUnsigned(++probe, to) < 0);
    return found;
  }
}
