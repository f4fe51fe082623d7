package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import nearjoin.cluster.coordinator.Progress;
import nearjoin.cluster.log.InterimReport;
import nearjoin.cluster.log.InterimResult;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.witnessing.MarkCalls;
import nearjoin.config.Protocol;
import nearjoin.issues.ExpectedToFail;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Most offices that do not vote have sent their part of a run, and cannot witness it. */
@SideBySide
class UnheardRunsTest {
  private static final List<String> OFFICES = List.of("a", "b", "c", "d");

  @TempDir Path folder;
  private final Set<String> deaf = new ConcurrentSkipListSet<>();
  private TestCluster cluster;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void trustPublishesIt(Protocol protocol) throws Exception {
    up(protocol);
    long run = cluster.startRun("a", Duration.ofMinutes(5));
    awaitWaitFor("c", "d");

    cluster.control("a").trustThisVoter();

    assertThat(cluster.awaitEnd("a", run).facts().pairs()).isEqualTo(6);
  }

  @Test
  void laterNightsHaveTheirInterimResults() throws Exception {
    up(Protocol.SIGNATURES);
    deaf.clear();
    ScheduledCluster.schedule(cluster, 7);
    deaf.addAll(List.of("c", "d"));
    ScheduledCluster.beginNight(cluster);
    awaitWaitFor("c", "d");
    deaf.forEach(cluster::stop);
    cluster.write("a", "new", 2);
    cluster.write("b", "new", 2);

    long next = ScheduledCluster.beginNight(cluster);

    assertThat(awaitInterim(next).lackingOffices()).containsExactly("c", "d");
    deaf.clear();
    assertThat(cluster.up().awaitEnd("a", next).facts().pairs()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHeldRunNeedsNothingMoreFromOfficesThatHaveLeft(boolean onTrust) throws Exception {
    up(Protocol.SIGNATURES);
    long first = cluster.startRun("a", Duration.ofMinutes(5));
    awaitWaitFor("c", "d");
    deaf.forEach(cluster::stop);
    long next = cluster.startRun("a", Duration.ofMinutes(5));
    assertThat(awaitInterim(next).pairs()).isEqualTo(6);

    if (onTrust) {
      cluster.control("a").trustThisVoter();
    } else {
      deaf.remove("c");
      cluster.start("c");
    }

    assertThat(cluster.awaitEnd("a", first).facts().pairs()).isEqualTo(6);
  }

  @Test
  @ExpectedToFail(bug = 2931)
  void norDoesANewLeader() throws Exception {
    up(new TestCluster(folder, OFFICES.size(), 1).under(Protocol.SIGNATURES).withHubs(3, 3));
    deaf.add("b");
    long run = cluster.startRun("a", Duration.ofMinutes(5));
    awaitWaitFor("b", "c", "d");
    deaf.forEach(cluster::stop);
    String leader = cluster.leader();
    cluster.stop(leader);
    cluster.start(leader);

    persistently(
        () -> {
          cluster.control(leader).trustThisVoter();
          return true;
        });

    Callable<RunReport> report =
        () -> persistently(() -> cluster.control("a").watchRun(run, Duration.ZERO)).report();
    await("it ends, or the join waits", () -> report.call().finished() || theJoinWaitsFor("d"));
    assertThat(report.call().state()).isEqualTo(RunReport.State.COMPLETE);
  }

  private void up(Protocol protocol) throws Exception {
    TestCluster planned = new TestCluster(folder, OFFICES.size(), 1).under(protocol);
    // The hub is a witness too, and a deaf one.
    up(protocol == Protocol.SIGNATURES ? planned.withHubs(1, 0) : planned);
  }

  private void up(TestCluster planned) throws Exception {
    cluster = planned;
    cluster.up();
    for (String office : OFFICES) {
      cluster.write(office, "deed", 1);
    }
    List<String> witnesses = cluster.node("a").peering().roster().get().logWitnessCandidates();
    String voter = cluster.node("a").peering().roster().get().voters().getFirst();
    new Operator(cluster, folder).awaitLogWitnesses(voter, witnesses);
    deaf.addAll(List.of("c", "d"));
    cluster.network.intercept(
        (_, callee, route) ->
            route.equals(MarkCalls.HOLD)
                    && !deaf.isEmpty()
                    && (deaf.contains(callee) || callee.startsWith("hub"))
                ? Verdict.LOSE_REQUEST
                : Verdict.DELIVER);
  }

  private void awaitWaitFor(String... offices) throws Exception {
    String silent = "silent, such as " + String.join(", ", offices);
    await(
        "the result waits for them",
        () -> persistently(cluster.control("a")::status).toString().contains(silent));
  }

  private boolean theJoinWaitsFor(String office) throws Exception {
    Progress progress = persistently(cluster.control("a")::status).progress();
    return progress != null
        && progress.awaited().stream()
            .anyMatch(it -> it.office().equals(office) && !it.toString().contains("as a witness"));
  }

  private InterimResult awaitInterim(long run) throws Exception {
    await("an interim result", () -> interim().filter(it -> it.run() == run).isPresent());
    return interim().orElseThrow();
  }

  private Optional<InterimResult> interim() {
    return log().read(it -> it.runs().interim()).map(InterimReport::facts);
  }

  private RunLog log() {
    return cluster.node("a").runLog().orElseThrow();
  }
}
