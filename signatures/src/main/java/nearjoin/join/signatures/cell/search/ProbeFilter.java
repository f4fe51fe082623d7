package nearjoin.join.signatures.cell.search;

import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.XOR;
import static nearjoin.join.signatures.cell.search.MatrixMemory.BITS;
import static nearjoin.join.signatures.cell.search.MatrixMemory.ROWS;
import static nearjoin.join.signatures.cell.search.MatrixMemory.ROW_MASK;
import static nearjoin.join.signatures.cell.search.Symbols.COLUMN_MASK;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The innermost loop of a {@link KeyJoin}. It adds up the columns of a probe's symbols, in counters
 * of one bit for each lane, and notes the lanes that reach their own count. A matrix has as many
 * lanes as a vector has bits.
 *
 * <p>A vector that a loop carries is only ever an argument. As a receiver its class is unknown
 * without a profile, and the compiler then boxes every vector, which takes a hundred times as long.
 */
final class ProbeFilter {
  static final int MOST_COUNT = 16;

  /** A probe's symbols are read so many at a time. */
  static final int STEP = 4;

  static final VectorSpecies<Long> SPECIES =
      LongVector.SPECIES_PREFERRED.length() > 8
          ? LongVector.SPECIES_512
          : LongVector.SPECIES_PREFERRED;

  /** The longs in a column. */
  static final int WORDS = SPECIES.length();

  static final int WORD_BITS = Integer.numberOfTrailingZeros(WORDS);

  /** For each lane of a matrix and for its end, the set of lanes from there on. */
  private static final long[] LANES_FROM = new long[(WORDS * Long.SIZE + 1) * WORDS];

  static {
    for (int lane = WORDS * Long.SIZE - 1; lane >= 0; lane--) {
      System.arraycopy(LANES_FROM, (lane + 1) * WORDS, LANES_FROM, lane * WORDS, WORDS);
      LANES_FROM[lane * WORDS + lane % WORDS] |= 1L << (lane / WORDS);
    }
  }

  private ProbeFilter() {}

  /**
   * Starts each lane's count at {@link #MOST_COUNT} less what its size needs.
   *
   * @param firstLanes of some stretches, ascending
   * @param needed for each stretch, or 0 if it is not wanted, as the last must not be
   */
  static void start(int[] firstLanes, int[] needed, int stretches, Hits hits) {
    long[] starts = hits.starts;
    Arrays.fill(starts, 0);
    int previous = 0;
    for (int i = 0; i < stretches; i++) {
      // The fifth bit is set unless nothing is needed.
      int bits = -needed[i] & 31;
      if (bits != previous) {
        flip(bits ^ previous, firstLanes[i], starts);
      }
      previous = bits;
    }
  }

  private static void flip(int sets, int firstLane, long[] starts) {
    LongVector rest = LongVector.fromArray(SPECIES, LANES_FROM, firstLane * WORDS);
    for (int left = sets; left != 0; left &= left - 1) {
      int set = Integer.numberOfTrailingZeros(left) * WORDS;
      LongVector.fromArray(SPECIES, starts, set).lanewise(XOR, rest).intoArray(starts, set);
    }
  }

  /**
   * Returns how many of the probes have hits. There is at least one probe.
   *
   * @param chosen where each probe begins in {@link MatrixMemory}
   * @param width how many symbols of each are read, at least
   * @param skipMask -1 if the ranks that a probe has skipped count toward that, or else 0
   * @param heldRows where those begin. A probe that lies among them hits no earlier lane.
   */
  static int run(
      int slot,
      int[] chosen,
      int count,
      int width,
      int skipMask,
      KeyMatrix matrix,
      int heldRows,
      int strideBits,
      Hits hits) {
    int base = MatrixMemory.base(slot, 0);
    LongVector startOnes = LongVector.fromArray(SPECIES, hits.starts, 0);
    LongVector startTwos = LongVector.fromArray(SPECIES, hits.starts, WORDS);
    LongVector startFours = LongVector.fromArray(SPECIES, hits.starts, 2 * WORDS);
    LongVector startEights = LongVector.fromArray(SPECIES, hits.starts, 3 * WORDS);
    LongVector wanted = LongVector.fromArray(SPECIES, hits.starts, 4 * WORDS);
    int[] lanes = matrix.lanes;
    int footer = (1 << strideBits) - PackedRows.FOOTER;
    int found = 0;
    int probe = 0;
    do {
      LongVector ones = startOnes;
      LongVector twos = startTwos;
      LongVector fours = startFours;
      LongVector eights = startEights;
      LongVector reached = LongVector.zero(SPECIES);
      int first = chosen[probe];
      int from = first;
      int end = first + width - (PackedRows.skipped(ROWS, (first + footer) & ROW_MASK) & skipMask);
      // Unsigned, or the compiler splits this short loop into three.
      do {
        int at = from & ROW_MASK;
        LongVector a = LongVector.fromArray(SPECIES, BITS, base + (ROWS[at] & COLUMN_MASK));
        LongVector b = LongVector.fromArray(SPECIES, BITS, base + (ROWS[at + 1] & COLUMN_MASK));
        LongVector oneOfAb = a.lanewise(XOR, b);
        LongVector ab = a.and(b).or(oneOfAb.and(ones));
        ones = oneOfAb.lanewise(XOR, ones);
        LongVector c = LongVector.fromArray(SPECIES, BITS, base + (ROWS[at + 2] & COLUMN_MASK));
        LongVector d = LongVector.fromArray(SPECIES, BITS, base + (ROWS[at + 3] & COLUMN_MASK));
        LongVector oneOfCd = c.lanewise(XOR, d);
        LongVector cd = c.and(d).or(oneOfCd.and(ones));
        ones = oneOfCd.lanewise(XOR, ones);
        LongVector oneCarry = ab.lanewise(XOR, cd);
        LongVector four = ab.and(cd).or(oneCarry.and(twos));
        twos = oneCarry.lanewise(XOR, twos);
        LongVector eight = four.and(fours);
        fours = four.lanewise(XOR, fours);
        reached = eight.and(eights).or(reached);
        eights = eight.or(eights);
        from += STEP;
      } while (Integer.compareUnsigned(from, end) < 0);
      int earlier = Math.max(0, ((first - heldRows) >> strideBits) + 1);
      LongVector later = LongVector.fromArray(SPECIES, LANES_FROM, lanes[earlier] << WORD_BITS);
      LongVector passed = wanted.and(later).and(reached);
      int words = (int) passed.compare(NE, 0).toLong();
      if (words != 0) {
        passed.intoArray(hits.lanes, found << WORD_BITS);
        hits.probes[found++] = probe << Byte.SIZE | words;
      }
    } while (Integer.compareUnsigned(++probe, count) < 0);
    return found;
  }
}
