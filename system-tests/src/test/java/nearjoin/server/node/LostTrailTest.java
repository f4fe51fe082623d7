package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.TrailIds;
import nearjoin.issues.ExpectedToFail;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.TrailReport;
import nearjoin.server.trail.AuditTrail;
import nearjoin.server.trail.TrailEntry;
import nearjoin.server.trail.TrailId;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has lost both copies of its trail looks like a new one, but the voters know it. */
@SideBySide
class LostTrailTest {
  private static final List<String> VOTERS = List.of("a", "b", "c");
  private static final List<String> OFFICES = List.of("a", "b", "c", "d");

  @TempDir Path folder;
  private TestCluster cluster;

  @BeforeEach
  void readAtEachNode() throws Exception {
    cluster = new TestCluster(folder, 4, 3).up();
    for (String office : OFFICES) {
      cluster.node(office).trail().add(TrailEntry.of("ada", "here", "READ"));
      awaitReport(office);
    }
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "d"})
  void aLostMachineStatesItsGapAndNoOtherDoes(String lost) throws Exception {
    cluster.stop(lost);
    cluster.wipe(lost);
    cluster.up();
    awaitReport(lost);

    for (String office : OFFICES) {
      assertThat(callsAt(office)).containsExactly(office.equals(lost) ? "GAP" : "READ");
    }
  }

  @Test
  void anAcceptedLossStatesAGap() throws Exception {
    goBack(true);
    await("d finds out", () -> cluster.node("d").problem().orElse("").contains("accept"));

    TestCluster.persistently(() -> cluster.control("a").acceptLoss("d", "Snapshot"));

    assertThat(callsAt("d")).contains("GAP");
  }

  @Test
  void soDoesALossThatIsFoundAlthoughTheVotersHeardNothingOfTheTrail() throws Exception {
    cluster.stop("d");
    Path snapshot = cluster.copy("d");
    cluster.network.intercept(
        (caller, _, route) ->
            caller.equals("d") && route.equals(TrailReport.CALL.route())
                ? MemoryNetwork.Verdict.LOSE_REQUEST
                : MemoryNetwork.Verdict.DELIVER);
    cluster.start("d");
    cluster.node("d").trail().add(TrailEntry.of("ada", "here", "LATER"));
    Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
    operator.save("d", 1);
    cluster.stop("d");
    cluster.putBack("d", snapshot);
    cluster.start("d");

    operator.awaitProblem("d", "accept the loss");

    assertThat(callsAt("d")).containsExactly("READ", "GAP");
  }

  @Test
  void aMachineThatGoesBackPastReadsAloneStatesAGap() throws Exception {
    goBack(false);
    cluster.completeRun("a");

    assertThat(checkedCallsAt("d")).containsAnyOf("GAP", "LATER");
  }

  @Test
  void soDoesOneWhoseSnapshotIsOfTheSameProcess(@TempDir Path snapshot) throws Exception {
    NodeContext d = cluster.parts("d");
    assertThat(checkedCallsAt("d")).containsExactly("READ");
    FileUtils.copyDirectory(d.data().resolve("trail").toFile(), snapshot.toFile(), this::isLasting);
    cluster.node("d").trail().add(TrailEntry.of("ada", "here", "LATER"));
    awaitGrowthSince(idIn(snapshot));
    cluster.stop("d");
    for (Path disk : List.of(d.data(), d.mirror())) {
      FileUtils.deleteDirectory(disk.resolve("trail").toFile());
      FileUtils.copyDirectory(snapshot.toFile(), disk.resolve("trail").toFile());
    }
    cluster.start("d");

    assertThat(checkedCallsAt("d")).containsExactly("READ", "GAP");
  }

  /** A running node's temporary files come and go. */
  private boolean isLasting(File file) {
    return file.getName().matches("id|checkpoint|.*\\.jsonl");
  }

  @Test
  @ExpectedToFail(bug = 2158)
  void soDoesOneThatWasCutOffEverSinceItsSnapshot() throws Exception {
    var _ = checkedCallsAt("d");
    cluster.stop("d");
    Path snapshot = cluster.copy("d");
    cluster.isolate("d");
    cluster.start("d");
    cluster.node("d").trail().add(TrailEntry.of("ada", "here", "LATER"));
    cluster.stop("d");
    cluster.putBack("d", snapshot);
    cluster.network.heal();
    cluster.start("d");

    assertThat(checkedCallsAt("d")).containsAnyOf("GAP", "LATER");
  }

  private static long idIn(Path trail) {
    return new TrailId(new AuditTrail(trail, trail, () -> {}), List.of(trail)).get();
  }

  private void awaitGrowthSince(long id) throws Exception {
    RunLog log = cluster.node("a").runLog().orElseThrow();
    await(
        "d has reported more",
        () -> TrailIds.isLater(log.read(state -> state.trailIds().of("d")).orElse(id), id));
  }

  /** As the API reads it. */
  private List<String> checkedCallsAt(String office) throws Exception {
    await(office + " has compared its trail", () -> cluster.node(office).trail().awaitComparison());
    return callsAt(office);
  }

  private void goBack(boolean pastAWrite) throws Exception {
    cluster.stop("d");
    Path snapshot = cluster.copy("d");
    long before = idIn(idFile("d").getParent());
    cluster.up();
    cluster.node("d").trail().add(TrailEntry.of("ada", "here", "LATER"));
    if (pastAWrite) {
      cluster.write("d", "later", 1);
    } else {
      awaitGrowthSince(before);
    }
    cluster.completeRun("a");
    cluster.stop("d");
    cluster.putBack("d", snapshot);
    cluster.start("d");
  }

  @Test
  void aRestartStatesNone() throws Exception {
    cluster.stop("d");
    Files.delete(idFile("d"));
    cluster.up();
    awaitReport("d");

    assertThat(callsAt("d")).containsExactly("READ");
  }

  @Test
  void votersThatWereAllLostLearnOfTheirTrailsFromTheBackup() throws Exception {
    Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
    operator.backUp("a");
    VOTERS.forEach(cluster::stop);
    for (String voter : VOTERS) {
      cluster.wipe(voter);
    }
    VOTERS.forEach(cluster::start);

    operator.restore("a");

    for (String voter : VOTERS) {
      awaitReport(voter);
      assertThat(callsAt(voter)).containsExactly("GAP");
    }
  }

  @Test
  void withoutABackupTheyStateTheirGapsAndNoOtherDoes() throws Exception {
    VOTERS.forEach(cluster::stop);
    for (String voter : VOTERS) {
      cluster.wipe(voter);
    }
    VOTERS.forEach(cluster::start);

    cluster.found(FoundingKind.ANEW);
    cluster.stop("d");
    cluster.up();

    for (String voter : VOTERS) {
      awaitReport(voter);
      assertThat(callsAt(voter)).containsExactly("GAP");
    }
    assertThat(checkedCallsAt("d")).containsExactly("READ");
  }

  /** The id is saved last. */
  private void awaitReport(String office) throws Exception {
    await(office + " has reported its trail", () -> Files.exists(idFile(office)));
  }

  private Path idFile(String office) {
    return cluster.parts(office).data().resolve("trail/id");
  }

  private List<String> callsAt(String office) throws IOException {
    List<String> calls = new ArrayList<>();
    cluster.node(office).trail().readSince(Instant.EPOCH, entry -> calls.add(entry.call()));
    return calls;
  }
}
