package nearjoin.server.node;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.witness.Testimony;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.RecordStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Among three members, one of an office's two witnesses is enough for a write. */
@SideBySide
class OneWitnessLossTest {
  private static final Timing PATIENT = Timing.of(Duration.ofSeconds(1), Duration.ofMinutes(5));

  @TempDir Path folder;

  @Test
  void aLossIsStatedFromTheEndOfTheBackup() throws Exception {
    try (TestCluster cluster =
        new TestCluster(folder, 3, 3).withTiming(PATIENT).up().awaitBranches()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      write(cluster, 1, 20);
      operator.backUpRecords("c");
      write(cluster, 21, 25);
      cluster.stop("c");
      cluster.wipe("c");
      operator.restoreRecords("c", cluster.parts("c").cluster(), Disk.REAL);
      cluster.start("c");
      await(
          "c finds out", () -> cluster.node("c").problem().orElse("").contains("accept the loss"));

      AcceptedLoss loss = persistently(() -> cluster.control("a").acceptLoss("c", "Flood"));

      assertThat(loss.survivingSequence()).isEqualTo(20);
      assertThat(loss.loggedSequence()).isEqualTo(25);
    }
  }

  @Test
  void withoutABackupWritesSoonCountAsSurvivingToo() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up().awaitBranches()) {
      RecordStore store = cluster.node("c").store();
      // The first round may profit from a check-in of the start.
      for (int last : List.of(5, 10, 15)) {
        write(cluster, last - 4, last);
        BranchPosition lost = BranchPosition.of(0, 99, 99, store.head().branch());
        await("they count", () -> store.lastSurviving(lost, List.of(), List.of()) == last);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "c"})
  void eitherWitnessShowsALossIfTheOtherWentBackToo(String forgetful) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).up()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      Path oldOffice = operator.snapshot("a");
      Path oldWitness = operator.snapshot(forgetful);
      operator.save("a", 1);
      Testimony.Question question = new Testimony.Question(List.of("a"), false);
      for (String witness : List.of("b", "c")) {
        Transport own = cluster.parts(witness).transport();
        await(
            witness + " holds it",
            () ->
                !Testimony.CALL
                    .ask(own, witness, question, PATIENT.patience())
                    .positions()
                    .isEmpty());
      }

      cluster.stop("a");
      cluster.stop(forgetful);
      cluster.putBack("a", oldOffice);
      cluster.putBack(forgetful, oldWitness);
      cluster.start("a");
      cluster.start(forgetful);

      operator.awaitProblem("a", "before write 1");
    }
  }

  @Test
  void anOfficeThatStartsBesideAnAbsentWitnessWritesOnlyIfTrusted() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).up()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      cluster.stop("b");
      cluster.stop("a");
      cluster.start("a");
      operator.awaitReady(List.of("a"));

      cluster.write("a", "1", 1);
      assertFails(ErrorCode.NOT_READY, "with its witness b", cluster.node("a")::awaitReported);

      cluster.control("a").trustThisVoter();
      operator.save("a", 2);
    }
  }

  private static void write(TestCluster cluster, int first, int last) throws Exception {
    for (int next = first; next <= last; next++) {
      int deed = next;
      persistently(
          () -> {
            cluster.write("c", "id" + deed, deed);
            cluster.node("c").awaitReported();
            return null;
          });
    }
  }
}
