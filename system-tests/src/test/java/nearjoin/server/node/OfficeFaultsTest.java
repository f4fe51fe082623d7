package nearjoin.server.node;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.error.ErrorCode;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.trial.TrialReport;
import nearjoin.trial.TrialSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SideBySide
class OfficeFaultsTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  @TempDir Path folder;

  @Test
  void aTrialNamesAndLeavesOutAnOfficeThatHasLostRecords() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      rollBackB(cluster);
      cluster.start("b");
      assertFails(ErrorCode.RECORDS_LOST, "before write 2", () -> cluster.write("b", "3", 3));
      List<String> both = List.of("a", "b");
      var spec =
          new TrialSpec(
              MatchSettings.DEFAULT, 10, 1, null, both, both, MINUTE, List.of(), 0, false);

      TrialReport report =
          cluster.node("a").trials().trial("key", () -> spec, MINUTE).orElseThrow();

      assertThat(report.absent().get("b")).contains("before write 2");
      assertThat(report.loaded().offices()).isOne();
    }
  }

  @Test
  void anOfficeBehindItsLoggedPositionHoldsRunsUpUntilTheLossIsAccepted() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      Control control = cluster.control("a");
      rollBackB(cluster);
      cluster.start("b");
      assertFails(ErrorCode.RECORDS_LOST, "before write 2", () -> cluster.write("b", "3", 3));
      assertFails(ErrorCode.BAD_INPUT, "no loss", () -> control.acceptLoss("a", "a slip"));
      long run = cluster.startRun("a", MINUTE);
      await("b is awaited", () -> RunsTest.awaited(control).equals(List.of("b")));

      AcceptedLoss loss = control.acceptLoss("b", "fire");
      assertThat(loss.loggedSequence()).isEqualTo(2);
      assertThat(loss.survivingSequence()).isEqualTo(1);
      assertThat(control.acceptLoss("b", "fire")).isEqualTo(loss);
      RunReport.Published facts = cluster.awaitEnd("a", run).facts();
      assertThat(facts.losses()).containsExactly(loss);
      assertThat(facts.pairs()).isEqualTo(1);
      cluster.write("b", "3", 2);
      assertThat(cluster.completeRun("a").facts().pairs()).isEqualTo(2);
    }
  }

  @Test
  void aCutOffOfficeThatIsTrustedSavesWritesButTheyCannotHideALoss() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      rollBackB(cluster);
      cluster.network.partition(List.of("a"), List.of("b", "new"));
      cluster.start("b");
      cluster.start("new");
      cluster.control("b").trustThisVoter();
      cluster.write("b", "in the lost write's place", 3);
      assertFails(ErrorCode.NOT_READY, "not yet checked", () -> cluster.write("new", "1", 1));

      cluster.network.heal();
      await(
          "b finds out", () -> cluster.node("b").problem().orElse("").contains("another history"));
    }
  }

  @Test
  void votersRestoredToBeforeAnOfficesCompactionRunAgain() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      cluster.write("a", "1", 1);
      cluster.write("b", "1", 2);
      assertThat(cluster.completeRun("a").facts().pairs()).isZero();
      cluster.stop("a");
      Path backup = cluster.copy("a");
      cluster.up().write("b", "1", 1);
      cluster.completeRun("a");
      RecordStore store = cluster.node("b").store();
      assertThat(store.retainFrom(store.position())).isTrue();

      cluster.stop("a");
      cluster.putBack("a", backup);
      cluster.stop("b");
      cluster.up().write("b", "2", 1);
      cluster.confirmOfficesOnceAsked("a");
      RunReport first = cluster.awaitEnd("a", cluster.startRun("a", MINUTE));
      assertThat(first.failure()).contains("The run log has gone back");
      assertThat(cluster.completeRun("a").facts().pairs()).isEqualTo(2);
    }
  }

  @Test
  void officesJoinAndRetire() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      Control control = cluster.control("a");
      cluster.write("a", "1", 1);
      cluster.write("b", "1", 1);
      cluster.start("new");
      assertFails(ErrorCode.NOT_ALLOWED, "not a member", () -> cluster.write("new", "1", 1));
      Member joining = new Member("new", "localhost:1", "http://localhost:1", true, false);
      assertFails(
          ErrorCode.NOT_LEADER, "not a voter", () -> cluster.control("b").putMember(joining));
      control.putMember(joining);
      cluster.write("new", "1", 1);
      assertThat(cluster.completeRun("new").facts().pairs()).isEqualTo(3);

      cluster.stop("b");
      long run = cluster.startRun("a", MINUTE);
      await("b is awaited", () -> RunsTest.awaited(control).equals(List.of("b")));
      assertFails(ErrorCode.NOT_ALLOWED, "is a voter", () -> control.retire("a"));
      control.retire("b");
      RunReport without = cluster.awaitEnd("a", run);
      assertThat(without.cutoffs()).containsOnlyKeys("a", "new");
      assertThat(without.facts().pairs()).isEqualTo(1);
    }
  }

  /** Leaves b stopped, with one of the two writes that a complete run has seen. */
  private static void rollBackB(TestCluster cluster) throws Exception {
    cluster.write("a", "1", 1);
    cluster.write("a", "2", 2);
    cluster.write("b", "1", 1);
    cluster.stop("b");
    Path old = cluster.copy("b");
    cluster.up();
    cluster.write("b", "2", 2);
    assertThat(cluster.completeRun("a").facts().pairs()).isEqualTo(2);
    cluster.stop("b");
    cluster.putBack("b", old);
  }
}
