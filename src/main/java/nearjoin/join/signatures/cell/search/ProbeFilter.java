package nearjoin.join.signatures.cell.search;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.XOR;
import static nearjoin.join.signatures.cell.search.MatrixMemory.BITS;
import static nearjoin.join.signatures.cell.search.MatrixMemory.ROWS;
import static nearjoin.join.signatures.cell.search.MatrixMemory.ROW_MASK;
import static nearjoin.join.signatures.cell.search.Symbols.COLUMN_MASK;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The innermost loop of a {@link KeyJoin}. It adds up the columns of a probe's symbols, in counters
 * of one bit for each held row, and notes the rows that reach their own count. A matrix has as many
 * rows as a vector has bits.
 *
 * <p>A vector that a loop carries is only ever an argument. As a receiver its class is unknown
 * without a profile, and the compiler then boxes every vector, which takes a hundred times as long.
 */
final class ProbeFilter {
  static final int MOST_COUNT = 16;

  /** A probe's symbols are read so many at a time. */
  static final int STEP = 8;

  static final VectorSpecies<Long> SPECIES =
      LongVector.SPECIES_PREFERRED.length() > 8
          ? LongVector.SPECIES_512
          : LongVector.SPECIES_PREFERRED;

  /** The longs in a column. */
  static final int WORDS = SPECIES.length();

  static final int WORD_BITS = Integer.numberOfTrailingZeros(WORDS);

  private static final long[] COUNTDOWN = {7, 6, 5, 4, 3, 2, 1, 0};

  /** For each row of a matrix and for its end, the set of rows from there on. */
  private static final long[] ROWS_FROM = new long[(WORDS * Long.SIZE + 1) * WORDS];

  static {
    for (int row = WORDS * Long.SIZE - 1; row >= 0; row--) {
      System.arraycopy(ROWS_FROM, (row + 1) * WORDS, ROWS_FROM, row * WORDS, WORDS);
      ROWS_FROM[row * WORDS + row % WORDS] |= 1L << (row / WORDS);
    }
  }

  private ProbeFilter() {}

  /**
   * Starts each row's count at {@link #MOST_COUNT} less what its size needs.
   *
   * @param needed for each run, or 0 if its rows are not wanted, and then one more 0
   */
  static void start(KeyMatrix matrix, int[] needed, Hits hits) {
    LongVector ones = LongVector.zero(SPECIES);
    LongVector twos = ones;
    LongVector fours = ones;
    LongVector eights = ones;
    LongVector wanted = ones;
    long previous = 0;
    for (int run = 0; Integer.compareUnsigned(run, matrix.runs) <= 0; run++) {
      // The fifth bit is set unless nothing is needed.
      long bits = -needed[run];
      long changed = bits ^ previous;
      previous = bits;
      LongVector rest = LongVector.fromArray(SPECIES, ROWS_FROM, matrix.runStarts[run] * WORDS);
      ones = rest.and(changed << 63 >> 63).lanewise(XOR, ones);
      twos = rest.and(changed << 62 >> 63).lanewise(XOR, twos);
      fours = rest.and(changed << 61 >> 63).lanewise(XOR, fours);
      eights = rest.and(changed << 60 >> 63).lanewise(XOR, eights);
      wanted = rest.and(changed << 59 >> 63).lanewise(XOR, wanted);
    }
    LongVector none = LongVector.zero(SPECIES);
    none.or(ones).intoArray(hits.starts, 0);
    none.or(twos).intoArray(hits.starts, WORDS);
    none.or(fours).intoArray(hits.starts, 2 * WORDS);
    none.or(eights).intoArray(hits.starts, 3 * WORDS);
    none.or(wanted).intoArray(hits.starts, 4 * WORDS);
  }

  /**
   * Returns how many of the probes have hits. There is at least one probe.
   *
   * @param chosen where each probe begins in {@link MatrixMemory}
   * @param width how many symbols of each are read: a multiple of {@link #STEP}
   * @param heldRows where those begin. A probe that lies among them hits only the later ones.
   */
  static int run(
      int slot, int[] chosen, int count, int width, int heldRows, int strideBits, Hits hits) {
    int base = MatrixMemory.base(slot, 0);
    LongVector startOnes = LongVector.fromArray(SPECIES, hits.starts, 0);
    LongVector startTwos = LongVector.fromArray(SPECIES, hits.starts, WORDS);
    LongVector startFours = LongVector.fromArray(SPECIES, hits.starts, 2 * WORDS);
    LongVector startEights = LongVector.fromArray(SPECIES, hits.starts, 3 * WORDS);
    LongVector wanted = LongVector.fromArray(SPECIES, hits.starts, 4 * WORDS);
    LongVector all = LongVector.broadcast(SPECIES, -1);
    LongVector lanesAfter = LongVector.fromArray(SPECIES, COUNTDOWN, COUNTDOWN.length - WORDS);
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
      // Unsigned, or the compiler splits this short loop into three.
      do {
        int at = from & ROW_MASK;
        LongVector a = LongVector.fromArray(SPECIES, BITS, base + (ROWS[at] & COLUMN_MASK));
        LongVector b = LongVector.fromArray(SPECIES, BITS, base + (ROWS[at + 1] & COLUMN_MASK));
        LongVector ab = a.and(b).or(a.or(b).and(ones));
        ones = a.lanewise(XOR, b).lanewise(XOR, ones);
        LongVector c = LongVector.fromArray(SPECIES, BITS, base + (ROWS[at + 2] & COLUMN_MASK));
        LongVector d = LongVector.fromArray(SPECIES, BITS, base + (ROWS[at + 3] & COLUMN_MASK));
        LongVector cd = c.and(d).or(c.or(d).and(ones));
        ones = c.lanewise(XOR, d).lanewise(XOR, ones);
        LongVector low = ab.and(cd).or(ab.or(cd).and(twos));
        twos = ab.lanewise(XOR, cd).lanewise(XOR, twos);
        LongVector e = LongVector.fromArray(SPECIES, BITS, base + (ROWS[at + 4] & COLUMN_MASK));
        LongVector f = LongVector.fromArray(SPECIES, BITS, base + (ROWS[at + 5] & COLUMN_MASK));
        LongVector ef = e.and(f).or(e.or(f).and(ones));
        ones = e.lanewise(XOR, f).lanewise(XOR, ones);
        LongVector g = LongVector.fromArray(SPECIES, BITS, base + (ROWS[at + 6] & COLUMN_MASK));
        LongVector h = LongVector.fromArray(SPECIES, BITS, base + (ROWS[at + 7] & COLUMN_MASK));
        LongVector gh = g.and(h).or(g.or(h).and(ones));
        ones = g.lanewise(XOR, h).lanewise(XOR, ones);
        LongVector high = ef.and(gh).or(ef.or(gh).and(twos));
        twos = ef.lanewise(XOR, gh).lanewise(XOR, twos);
        LongVector eight = low.and(high).or(low.or(high).and(fours));
        fours = low.lanewise(XOR, high).lanewise(XOR, fours);
        reached = eight.and(eights).or(reached);
        eights = eight.or(eights);
        from += STEP;
      } while (Integer.compareUnsigned(from, first + width) < 0);
      int earlier = Math.max(0, ((first - heldRows) >> strideBits) + 1);
      LongVector later = all.lanewise(LSHL, lanesAfter.add(earlier).lanewise(LSHR, WORD_BITS));
      LongVector passed = wanted.and(later).and(reached);
      int words = (int) passed.compare(NE, 0).toLong();
      if (words != 0) {
        passed.intoArray(hits.rows, found << WORD_BITS);
        hits.probes[found++] = probe << Byte.SIZE | words;
      }
    } while (Integer.compareUnsigned(++probe, count) < 0);
    return found;
  }
}
