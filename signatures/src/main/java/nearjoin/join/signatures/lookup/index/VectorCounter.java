package nearjoin.join.signatures.lookup.index;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Counts in registers, while it reads all columns side by side, so that their cache misses overlap.
 */
final class VectorCounter implements ColumnCounter {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
  private static final ByteOrder ORDER = ByteOrder.nativeOrder();

  /**
   * A row's counter of five bits starts short of this by what the row needs, and then overflows.
   */
  private static final int OVERFLOW = 32;

  private final long[] starts;
  private final long[] reached;

  VectorCounter(int[] columns, int words) {
    starts = Arrays.stream(columns).mapToLong(it -> (long) it * words * Long.BYTES).toArray();
    reached = new long[words];
  }

  static boolean suits(int columns) {
    return columns <= OVERFLOW && SPECIES.length() >= 2 && SPECIES.length() <= TILE_WORDS;
  }

  @Override
  public long[] rowsWithEnough(MemorySegment strip, int count, int[] needed) {
    for (int word = 0; word < reached.length; word += SPECIES.length()) {
      if (needed[word / TILE_WORDS] >= 0) {
        count(strip, count, word, OVERFLOW - needed[word / TILE_WORDS]);
      }
    }
    return reached;
  }

  private void count(MemorySegment strip, int count, int word, long start) {
    LongVector ones = LongVector.broadcast(SPECIES, -(start & 1));
    LongVector twos = LongVector.broadcast(SPECIES, -((start >> 1) & 1));
    LongVector fours = LongVector.broadcast(SPECIES, -((start >> 2) & 1));
    LongVector eights = LongVector.broadcast(SPECIES, -((start >> 3) & 1));
    LongVector sixteens = LongVector.broadcast(SPECIES, -((start >> 4) & 1));
    LongVector over = LongVector.broadcast(SPECIES, -(start >> 5));
    for (int i = 0; i < count; i++) {
      LongVector bits =
          LongVector.fromMemorySegment(SPECIES, strip, starts[i] + (long) word * Long.BYTES, ORDER);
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
