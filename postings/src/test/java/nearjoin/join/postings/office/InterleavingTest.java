package nearjoin.join.postings.office;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.LongBuffer;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InterleavingTest {
  /** Each posting here is its own rank. */
  @Test
  void everyRankLeadsToThePostingThatAMergeWouldPutThere() {
    Random random = new Random(1);
    for (int trial = 0; trial < 500; trial++) {
      int size = random.nextInt(300);
      int percentRecent = 10 * random.nextInt(11);
      int[] dice = random.ints(size, 0, 100).toArray();
      long[] settled =
          LongStream.range(0, size).filter(r -> dice[(int) r] >= percentRecent).toArray();
      long[] recent =
          LongStream.range(0, size).filter(r -> dice[(int) r] < percentRecent).toArray();

      Interleaving ranks = new Interleaving(LongBuffer.wrap(settled), LongBuffer.wrap(recent));

      for (int rank = 0; rank < size; rank++) {
        int before = ranks.recentBefore(rank);
        assertThat(ranks.isRecent(rank) ? recent[before] : settled[rank - before]).isEqualTo(rank);
      }
      assertThat(ranks.recentRanks().stream().asLongStream().toArray()).isEqualTo(recent);
    }
  }
}
