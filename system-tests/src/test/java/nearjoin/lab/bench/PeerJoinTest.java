package nearjoin.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.RuleBook;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerJoinTest {
  /** Keeps its threshold, and gives the number of tokens in its input for a count of pairs. */
  private static final String FAKE_PEER =
      """
      #!/bin/sh
      echo "$4" > "$0.threshold"
      echo "algoindex 1 algojoin 2 Result pair count: $(wc -w < "$2")"
      """;

  @TempDir Path folder;

  @Test
  void thePeerJoinsByTheClustersSettings() throws Exception {
    Path peer = Files.writeString(folder.resolve("peer"), FAKE_PEER);
    Files.setPosixFilePermissions(peer, PosixFilePermissions.fromString("rwx------"));
    var workload = new Workload(WorkloadSpec.of(100, 2, Profile.REGIONAL, 1));
    var plan =
        new BenchPlan(
            new GeneratedInput(workload),
            null,
            List.of(),
            folder,
            List.of(),
            RuleBook.NONE,
            false,
            false,
            Faults.NONE,
            Duration.ofMinutes(1),
            Check.PAIRS,
            null);
    var oneWordEach = new MatchSettings(Threshold.parse("0.65"), "words", List.of("kind"));

    assertThat(PeerJoin.time(peer, plan, oneWordEach).pairs()).isEqualTo(100);
    assertThat(folder.resolve("peer.threshold")).hasContent("0.64999999");
  }
}
