package nearjoin.cluster.log.ratis;

import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.Timing;
import nearjoin.net.transport.MemoryNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryCheckTest {
  /** A voter holds the log of cluster A or B, or nothing (-), or is silent (?). The first asks. */
  @ParameterizedTest
  @CsvSource({
    "BAA, true",
    "BA-, false",
    "BA?, false",
    "BAA-, true",
    "BAA?, false",
    "BAAB, false",
    "ABA-, false",
    "BAA--, false",
    "BAAA?, true"
  })
  void aLogYieldsOnlyToOneThatHalfTheVotersHoldAndNoOtherCanEqual(String voters, boolean yields) {
    Map<String, PeerLogStatus> answers = new HashMap<>();
    for (int voter = 0; voter < voters.length(); voter++) {
      if (voters.charAt(voter) != '?') {
        answers.put("v" + voter, logOf(voters.charAt(voter)));
      }
    }
    HistoryCheck check = new HistoryCheck(new MemoryNetwork(1).join("v0"), Timing.DEFAULT);

    assertFails(
        ErrorCode.NOT_READY, "run log", () -> check.requireOneHistory(answers, voters.length()));
    assertThat(check.whyDiverged().isPresent()).isEqualTo(yields);
  }

  private static PeerLogStatus logOf(char cluster) {
    LogPosition last =
        cluster == '-' ? LogPosition.NONE : new LogPosition(Epochs.firstTerm(cluster), 9);
    return new PeerLogStatus(last.term(), last, List.of(), false, false, false, List.of(), 100);
  }
}
