package nearjoin.join.signatures.cell.search;

import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.XOR;
import static nearjoin.join.signatures.cell.search.MatrixMemory.BITS;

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

  private static final VectorSpecies<Long> SPECIES =
      LongVector.SPECIES_PREFERRED.length() > 8
          ? LongVector.SPECIES_512
          : LongVector.SPECIES_PREFERRED;

  /** The longs in a column. */
  static final int WORDS = SPECIES.length();

  static final int WORD_BITS = Integer.numberOfTrailingZeros(WORDS);

  /** For each row of a matrix and for its end, the set of rows from there on. */
  private static final long[] ROWS_FROM = new long[(WORDS * Long.SIZE + 1) * WORDS];

  static {
    for (int row = WORDS * Long.SIZE - 1; row >= 0; row--) {
      System.arraycopy(ROWS_FROM, (row + 1) * WORDS, ROWS_FROM, row * WORDS, WORDS);
      ROWS_FROM[row * WORDS + row % WORDS] |= 1L << (row / WORDS);
    }
  }

  private ProbeFilter() {}

  /** Where the column of one of a long's symbols starts. */
  static int column(long six, int index) {
    return (int) (index == 0 ? six << WORD_BITS : six >>> (index * Symbols.BITS - WORD_BITS))
        & (Symbols.COLUMNS - 1) << WORD_BITS;
  }

  /**
   * Starts each row's count at {@link #MOST_COUNT} less what its size needs.
   *
   * @param needed by size, or 0 for rows that are not wanted
   */
  static void start(KeyMatrix matrix, byte[] needed, Hits hits) {
    LongVector ones = LongVector.zero(SPECIES);
    LongVector twos = ones;
    LongVector fours = ones;
    LongVector eights = ones;
    LongVector wanted = ones;
    long previous = 0;
    for (int run = 0; Integer.compareUnsigned(run, matrix.runs) <= 0; run++) {
      // The fifth bit is set unless nothing is needed.
      long bits = run == matrix.runs ? 0 : -needed[matrix.runSizes[run]];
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
   * @param chosen where each probe begins among the rows
   * @param longs how many of each are read, at least one
   */
  static int run(int slot, long[] rows, int[] chosen, int count, int longs, Hits hits) {
    int base = MatrixMemory.base(slot, 0);
    LongVector startOnes = LongVector.fromArray(SPECIES, hits.starts, 0);
    LongVector startTwos = LongVector.fromArray(SPECIES, hits.starts, WORDS);
    LongVector startFours = LongVector.fromArray(SPECIES, hits.starts, 2 * WORDS);
    LongVector startEights = LongVector.fromArray(SPECIES, hits.starts, 3 * WORDS);
    LongVector wanted = LongVector.fromArray(SPECIES, hits.starts, 4 * WORDS);
    int found = 0;
    int probe = 0;
    do {
      LongVector ones = startOnes;
      LongVector twos = startTwos;
      LongVector fours = startFours;
      LongVector eights = startEights;
      LongVector reached = LongVector.zero(SPECIES);
      int first = chosen[probe];
      int at = first;
      // Unsigned, or the compiler splits this short loop into three.
      do {
        long six = rows[at++];
        LongVector a = LongVector.fromArray(SPECIES, BITS, base + column(six, 0));
        LongVector b = LongVector.fromArray(SPECIES, BITS, base + column(six, 1));
        LongVector c = LongVector.fromArray(SPECIES, BITS, base + column(six, 2));
        LongVector d = LongVector.fromArray(SPECIES, BITS, base + column(six, 3));
        LongVector e = LongVector.fromArray(SPECIES, BITS, base + column(six, 4));
        LongVector f = LongVector.fromArray(SPECIES, BITS, base + column(six, 5));
        LongVector twoOfAb = a.and(b).or(a.or(b).and(ones));
        ones = a.lanewise(XOR, b).lanewise(XOR, ones);
        LongVector twoOfCd = c.and(d).or(c.or(d).and(ones));
        ones = c.lanewise(XOR, d).lanewise(XOR, ones);
        LongVector twoOfEf = e.and(f).or(e.or(f).and(ones));
        ones = e.lanewise(XOR, f).lanewise(XOR, ones);
        LongVector four = twoOfAb.and(twoOfCd).or(twoOfAb.or(twoOfCd).and(twos));
        twos = twoOfAb.lanewise(XOR, twoOfCd).lanewise(XOR, twos);
        LongVector otherFour = twoOfEf.and(twos);
        twos = twoOfEf.lanewise(XOR, twos);
        LongVector eight = four.and(otherFour).or(four.or(otherFour).and(fours));
        fours = four.lanewise(XOR, otherFour).lanewise(XOR, fours);
        reached = eight.and(eights).or(reached);
        eights = eight.or(eights);
      } while (Integer.compareUnsigned(at, first + longs) < 0);
      LongVector passed = wanted.and(reached);
      int words = (int) passed.compare(NE, 0).toLong();
      if (words != 0) {
        passed.intoArray(hits.rows, found << WORD_BITS);
        hits.probes[found++] = first << Byte.SIZE | words;
      }
    } while (Integer.compareUnsigned(++probe, count) < 0);
    return found;
  }
}
