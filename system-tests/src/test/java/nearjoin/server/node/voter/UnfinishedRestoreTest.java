package nearjoin.server.node.voter;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.common.error.ErrorCode;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The time from the loss of the voters to the end of their restore. */
@SideBySide
class UnfinishedRestoreTest {
  @TempDir Path folder;

  @Test
  void theVotersDenyNothingThatTheBackupMayHold() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      new Operator(cluster, folder.resolve("voters.zip")).emptyDataDisks(List.of("a"));
      cluster.found(FoundingKind.RESTORE);

      assertFails(ErrorCode.NOT_READY, "has not ended", cluster.control("a")::settings);
      assertFails(ErrorCode.NOT_READY, "has not ended", cluster.control("a").webhook()::status);
      assertFails(
          ErrorCode.NOT_READY,
          "cannot ask",
          () -> cluster.node("a").credentials().holderOf("nj_secret"));
    }
  }

  @Test
  void aNodeThatDoesNotVoteSendsTheOperatorOn() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      assertFails(
          ErrorCode.NOT_LEADER,
          "Ask one of a",
          () -> cluster.control("b").found(FoundingKind.RESTORE));
    }
  }

  @Test
  void theFirstDaysWitnessesMayOutnumberThePresentMembers() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).withWitnesses(2).up()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      persistently(() -> cluster.control("a").changeSettings(it -> it.withWitnesses(1)));
      persistently(() -> cluster.control("a").retire("c"));
      operator.backUp("a");
      operator.emptyDataDisks(List.of("a"));

      operator.restore("a");

      assertThat(persistently(cluster.control("a")::settings).witnesses()).isOne();
    }
  }
}
