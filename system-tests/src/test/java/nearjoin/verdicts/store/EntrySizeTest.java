package nearjoin.verdicts.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.cluster.resultstore.LoneVoter;
import nearjoin.common.disk.Disk;
import nearjoin.results.Deltas;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
  void aBulkVerdictBeginsWithASmallEntry(@TempDir Path folder) throws Exception {
    LoneVoter voter = new LoneVoter(LoneVoter.founded(Deltas.offices()), Disk.REAL, folder);
    voter.publish(Deltas.adding(new Deltas(1).lonePairs(100), List.of()));
    long before = voter.log.applied();

    VerdictFilesTest.judge(voter, 100);

    assertThat(voter.log.applied() - before).as("entries for 100 KB").isGreaterThan(1);
  }

  @Test
  void aQuickLinkSoonGetsTheLargestEntries() {
    EntrySize size = new EntrySize(ELECTION);
    IntStream.range(0, 3).forEach(_ -> size.noteCommit(Duration.ofMillis(100)));
    assertThat(size.bytes()).isEqualTo(VerdictStore.MOST_BATCH_BYTES);
  }
}
