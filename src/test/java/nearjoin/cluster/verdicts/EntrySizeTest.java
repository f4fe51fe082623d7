package nearjoin.cluster.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntrySizeTest {
  private static final Duration ELECTION = Duration.ofSeconds(10);

  @Test
  void noEntryTakesNearlyAnElectionOnAThinLink() {
    EntrySize size = new EntrySize(ELECTION);
    for (int entry = 0; entry < 20; entry++) {
      // Two followers behind 128 kbit/s, and a round trip of 600 ms.
      Duration took = Duration.ofMillis(600 + 2L * size.bytes() / 16);
      assertThat(took).isLessThan(ELECTION.multipliedBy(3).dividedBy(4));
      size.noteCommit(took);
    }
  }

  @Test
  void aQuickLinkSoonGetsTheLargestEntries() {
    EntrySize size = new EntrySize(ELECTION);
    IntStream.range(0, 3).forEach(_ -> size.noteCommit(Duration.ofMillis(100)));
    assertThat(size.bytes()).isEqualTo(VerdictStore.MOST_BATCH_BYTES);
  }
}
