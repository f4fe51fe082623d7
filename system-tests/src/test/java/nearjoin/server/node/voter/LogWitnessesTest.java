package nearjoin.server.node.voter;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.Settings;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.Protocol;
import nearjoin.issues.ExpectedToFail;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three hubs at one site vote, and twelve offices can witness their log. */
@SideBySide
class LogWitnessesTest {

  private static final String HUB = "hub-0";
  private static final List<String> VOTERS = List.of(HUB, "hub-1", "hub-2");

  @TempDir Path folder;
  private TestCluster cluster;
  private Operator operator;
  private List<String> panel;
  private List<String> others;

  @BeforeEach
  void up() throws Exception {
    cluster = new TestCluster(folder, 12, 1).under(Protocol.SIGNATURES).withHubs(4, 3).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    await("five are named", () -> operator.logWitnesses(HUB).size() == 5);
    panel = operator.logWitnesses(HUB);
    others = new ArrayList<>(log().read(LogState::roster).offices());
    for (String office : others) {
      operator.awaitCaughtUp(HUB, office);
    }
    others.removeAll(panel);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aLostSettingStopsEveryAnswerAndIsStatedOnceAccepted() throws Exception {
    assertThat(panel).doesNotContain("hub-3");
    Map<String, Path> old = snapshots();
    keepRuns(9);

    goBack(old);

    await("the loss shows", () -> cluster.hasLostChanges(HUB));
    assertFails(ErrorCode.NOT_READY, "has gone back", cluster.control("a")::settings);
    assertFails(ErrorCode.NOT_READY, "has gone back", () -> cluster.control(HUB).revoke("abc"));
    assertFails(
        ErrorCode.NOT_READY, "has gone back", () -> cluster.control(HUB).startRun("", null));
    assertThat(cluster.control(HUB).status().toString()).contains("has gone back");
    operator.save("a", 1);
    cluster.confirmOffices(HUB);
    assertThat(operator.runAtMostTwice(HUB).facts().notes()).containsKey("run_log_went_back");
  }

  @Test
  @ExpectedToFail(bug = 3892)
  void aLostInterimResultShowsToo() throws Exception {
    operator.save("a", 1);
    operator.save("b", 1);
    cluster.completeRun(HUB);
    Map<String, Path> old = snapshots();
    cluster.stop(others.getLast());
    cluster.startRun(HUB, Duration.ofMinutes(5));
    await("an interim result", () -> log().read(it -> it.runs().interim()).isPresent());

    goBack(old);

    await(
        "the witnesses have answered",
        () -> cluster.hasLostChanges(HUB) || log().whyUnwitnessed().isEmpty());
    assertThat(cluster.hasLostChanges(HUB)).as("the loss shows").isTrue();
  }

  @Test
  void theNewestDisksEndTheStop() throws Exception {
    Map<String, Path> old = snapshots();
    keepRuns(9);
    Map<String, Path> newest = snapshots();
    goBack(old);
    await("the loss shows", () -> cluster.hasLostChanges(HUB));

    goBack(newest);

    assertThat(persistently(cluster.control(HUB)::settings).keepRuns()).isEqualTo(9);
  }

  @Test
  void aWholePanelThatLeavesIsReplacedAndAPowerCutThenNeedsNobody() throws Exception {
    panel.forEach(cluster::stop);

    keepRuns(9);
    await(
        "others are named",
        () -> operator.logWitnesses(HUB).stream().filter(others::contains).count() == 5);
    restartVoters();

    assertThat(persistently(cluster.control(HUB)::settings).keepRuns()).isEqualTo(9);
  }

  @Test
  void norDoesItsReturnHideWhatWasSavedWithoutIt() throws Exception {
    Map<String, Path> old = snapshots();
    List<String> rest = new ArrayList<>(others);
    rest.addAll(VOTERS);
    cluster.network.partition(panel, rest);
    keepRuns(9);
    VOTERS.forEach(cluster::stop);
    others.forEach(cluster::stop);
    cluster.network.heal();

    for (String voter : VOTERS) {
      cluster.putBack(voter, old.get(voter));
    }
    VOTERS.forEach(cluster::start);
    operator.awaitReady(VOTERS);

    assertFails(ErrorCode.NOT_READY, "too few of", cluster.control(HUB)::settings);
    others.forEach(cluster::start);
    await("the loss shows", () -> cluster.hasLostChanges(HUB));
  }

  @Test
  void anIdleClusterReplacesASilentWitness() throws Exception {
    cluster.stop(panel.getFirst());

    await("another is named", () -> operator.logWitnesses(HUB).stream().anyMatch(others::contains));

    assertThat(operator.logWitnesses(HUB)).hasSize(5).containsAll(panel.subList(1, 5));
  }

  @Test
  void withoutTheOfficesChangesAreRefusedAndReadsGoOn() throws Exception {
    keepRuns(9);
    List<String> offices = log().read(LogState::roster).offices();
    cluster.network.partition(offices, VOTERS);

    assertFails(
        ErrorCode.NOT_READY, "witnesses are silent", () -> cluster.control(HUB).revoke("abc"));

    assertThat(persistently(cluster.control(HUB)::settings).keepRuns()).isEqualTo(9);
    assertThat(persistently(cluster.control(HUB)::revocations).entries()).isEmpty();
    cluster.network.heal();
    keepRuns(10);
  }

  @Test
  void trustLetsAnAdminRetireMostOffices() throws Exception {
    panel.forEach(cluster::stop);
    others.subList(0, 4).forEach(cluster::stop);

    cluster.control(HUB).trustThisVoter();

    for (String office : panel) {
      persistently(() -> cluster.control(HUB).retire(office));
    }
    assertThat(operator.members(HUB)).extracting(Member::office).doesNotContainAnyElementsOf(panel);
  }

  @Test
  void witnessesThatWentBackWithTheVotersVouchForNothing() throws Exception {
    List<String> struck = new ArrayList<>(panel.subList(0, 3));
    struck.addAll(VOTERS);
    Map<String, Path> old = new TreeMap<>();
    for (String node : struck) {
      old.put(node, operator.snapshot(node));
    }
    keepRuns(9);
    operator.awaitMarkAt(HUB, panel.getLast());
    panel.subList(3, 5).forEach(cluster::stop);

    goBack(old);

    assertFails(ErrorCode.NOT_READY, "trust this voter", cluster.control(HUB)::settings);
    cluster.start(panel.getLast());
    await("the loss shows", () -> cluster.hasLostChanges(HUB));
  }

  @Test
  void norDoThoseThatMayHaveBeenResumedFromMemory() throws Exception {
    VOTERS.forEach(cluster::stop);
    panel.subList(0, 2).forEach(cluster::stop);
    cluster.standStill(panel.getLast());

    VOTERS.forEach(cluster::start);
    operator.awaitReady(VOTERS);

    assertFails(ErrorCode.NOT_READY, "too few of", cluster.control(HUB)::settings);
    panel.subList(0, 2).forEach(cluster::start);
    persistently(cluster.control(HUB)::settings);
    operator.awaitCaughtUp(HUB, panel.getLast());
  }

  private void keepRuns(int count) throws Exception {
    persistently(
        () ->
            cluster
                .control(HUB)
                .changeSettings(
                    it ->
                        new Settings(
                            it.match(), it.nightly(), count, it.deadlineSeconds(), it.protocol())));
  }

  private Map<String, Path> snapshots() throws Exception {
    Map<String, Path> disks = new TreeMap<>();
    for (String voter : VOTERS) {
      disks.put(voter, operator.snapshot(voter));
    }
    return disks;
  }

  private void goBack(Map<String, Path> disks) throws Exception {
    disks.keySet().forEach(cluster::stop);
    for (String node : disks.keySet()) {
      cluster.putBack(node, disks.get(node));
    }
    disks.keySet().forEach(cluster::start);
    operator.awaitReady(VOTERS);
  }

  private void restartVoters() throws Exception {
    VOTERS.forEach(cluster::stop);
    VOTERS.forEach(cluster::start);
    operator.awaitReady(VOTERS);
  }

  private RunLog log() {
    return cluster.node(HUB).runLog().orElseThrow();
  }
}
