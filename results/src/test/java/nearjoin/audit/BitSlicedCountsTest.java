package nearjoin.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BitSlicedCountsTest {
  private static final int COUNTERS = 150;

  @Test
  void theyEqualPlainCounts() {
    Random random = new Random(1);
    BitSlicedCounts counts = new BitSlicedCounts(COUNTERS);
    for (int round = 0; round < 1000; round++) {
      int additions = 1 + random.nextInt(1 << random.nextInt(10));
      double share = 1.2 * random.nextDouble();
      int[] plain = new int[COUNTERS];
      counts.clear(additions);
      for (int added = 0; added < additions; added++) {
        long[] row = random.nextInt(4) == 0 ? null : counts.newRow();
        for (int counter = 0; counter < COUNTERS; counter++) {
          if (random.nextDouble() < share) {
            plain[counter]++;
            if (row == null) {
              counts.raise(counter);
            } else {
              row[counter / Long.SIZE] |= 1L << counter;
            }
          }
        }
        if (row != null) {
          counts.add(row);
        }
      }
      int least = Math.max(1, plain[0]);
      int[] found = new int[COUNTERS];

      counts.forEachFrom(least, (counter, count) -> found[counter] += count);

      assertThat(found).isEqualTo(Arrays.stream(plain).map(it -> it < least ? 0 : it).toArray());
    }
  }
}
