package nearjoin.join.signatures.lookup.index;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Counts in registers, from a copy of the columns. A compiled vector load from a mapped page that
 * cannot be read ends the process, where a copy throws.
 */
final class VectorCounter implements ColumnCounter {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

  /**
   * A row's counter of five bits starts short of this by what the row needs, and then overflows.
   */
  private static final int OVERFLOW = 32;

  private final long[] starts;
  private final long[] copies;
  private final long[] reached;

  VectorCounter(int[] columns, int words) {
    starts = Arrays.stream(columns).mapToLong(it -> (long) it * words * Long.BYTES).toArray();
    copies = new long[columns.length * words];
    reached = new long[words];
  }

  static boolean suits(int columns) {
    return columns <= OVERFLOW && SPECIES.length() >= 2 && SPECIES.length() <= TILE_WORDS;
  }

  @Override
  public long[] rowsWithEnough(MemorySegment strip, int count, int[] needed) {
    for (int from = 0, to = 0; from < reached.length; from = to + TILE_WORDS) {
      to = from;
      while (to < reached.length && needed[to / TILE_WORDS] >= 0) {
        to += TILE_WORDS;
      }
      int words = to - from;
      for (int i = 0; i < count && words > 0; i++) {
        long start = starts[i] + (long) from * Long.BYTES;
        MemorySegment.copy(strip, ValueLayout.JAVA_LONG_UNALIGNED, start, copies, i * words, words);
      }
      for (int word = from; word < to; word += SPECIES.length()) {
        count(count, words, word - from, word, OVERFLOW - needed[word / TILE_WORDS]);
      }
    }
    return reached;
  }

  private void count(int count, int copiedWords, int inCopy, int word, long start) {
    LongVector ones = LongVector.broadcast(SPECIES, -(start & 1));
    LongVector twos = LongVector.broadcast(SPECIES, -((start >> 1) & 1));
    LongVector fours = LongVector.broadcast(SPECIES, -((start >> 2) & 1));
    LongVector eights = LongVector.broadcast(SPECIES, -((start >> 3) & 1));
    LongVector sixteens = LongVector.broadcast(SPECIES, -((start >> 4) & 1));
    LongVector over = LongVector.broadcast(SPECIES, -(start >> 5));
    for (int i = 0; i < count; i++) {
      LongVector bits = LongVector.fromArray(SPECIES, copies, i * copiedWords + inCopy);
      LongVector toTwos = ones.and(bits);
      LongVector toFours = twos.and(toTwos);
      LongVector toEights = fours.and(toFours);
      LongVector toSixteens = eights.and(toEights);
      over = over.or(sixteens.and(toSixteens));
      ones = ones.lanewise(VectorOperators.XOR, bits);
      twos = twos.lanewise(VectorOperators.XOR, toTwos);
      fours = fours.lanewise(VectorOperators.XOR, toFours);
      eights = eights.lanewise(VectorOperators.XOR, toEights);
      sixteens = sixteens.lanewise(VectorOperators.XOR, toSixteens);
    }
    over.intoArray(reached, word);
  }
}
