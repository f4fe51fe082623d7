package nearjoin.server.node.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.TIMING;
import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Release;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.pki.Revocations;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.NodeCalls;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that hold a valid certificate, but are not, or no longer, members. */
@SideBySide
class OutsidersTest {
  private static final Set<Integer> OPEN_ROUTES =
      Set.of(
          NodeCalls.CHECK_IN.route().id(),
          FormerRosters.HAS_HAD.route().id(),
          FormerRosters.RECALL.route().id(),
          NodeCalls.NEWER_ROSTER.route().id(),
          NodeCalls.ROSTER_CHANGES.route().id());

  @TempDir Path folder;

  @Test
  void anOfficeNeverAdmittedLearnsOnlyWhoTheVotersAre() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      Transport stranger = cluster.network.join("stranger");
      assertShutOut(stranger, "a");
      assertShutOut(stranger, "b");

      NodeCalls.CheckIn checkIn =
          NodeCalls.CHECK_IN.ask(
              stranger, "a", new NodeCalls.Hello(-1, Release.THIS, null, null), TIMING.patience());
      assertThat(checkIn.member()).isFalse();
      assertThat(checkIn.news().roster().members()).containsOnlyKeys("a");
      assertThat(
              NodeCalls.NEWER_ROSTER.ask(stranger, "b", -1L, TIMING.patience()).roster().members())
          .containsOnlyKeys("a");
    }
  }

  @Test
  void aRetiredOfficeIsShutOutAtOnceAndAfterARestart() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).up()) {
      Transport retired = cluster.parts("c").transport();
      cluster.control("a").retire("c");
      assertShutOut(retired, "a");
      assertShutOut(retired, "b");
      assertShutOut(cluster.parts("b").transport(), "c");

      cluster.stop("a");
      cluster.stop("b");
      cluster.start("b");
      assertShutOut(retired, "b");
    }
  }

  @Test
  void anOfficeThatMissedItsRetirementStopsTakingWritesAndIsNamed() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      cluster.network.intercept(
          (_, _, route) ->
              route.equals(OfficeCalls.ROSTER.route())
                  ? MemoryNetwork.Verdict.LOSE_REQUEST
                  : MemoryNetwork.Verdict.DELIVER);
      assertThat(cluster.control("a").retire("b")).as("told").isFalse();
      cluster
          .node("b")
          .store()
          .write(List.of(Change.put(ValidRecord.parse("1", "{\"t\":\"x\"}".getBytes(UTF_8)))));

      assertStopsAndIsNamed(cluster, "b");
      cluster.stop("a");
      cluster.stop("b");
      cluster.start("b");
      assertFails(ErrorCode.NOT_ALLOWED, "not a member", () -> cluster.write("b", "3", 3));
    }
  }

  @Test
  void anOfficeThatTheVotersHaveForgottenStopsUntilItIsJoinedAgain() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1, 1).up()) {
      Member late = new Member("late", "localhost:1", "", false, true);
      cluster.control("a").putMember(late);
      cluster.start("late");
      cluster.write("late", "1", 1);
      cluster.stop("a");
      cluster.wipe("a");
      Folders.delete(cluster.keyFolder("a"));
      cluster.start("a");
      cluster.found(FoundingKind.ANEW);
      cluster.shiftClock(Duration.ofHours(7));

      assertStopsAndIsNamed(cluster, "late");
      cluster.control("a").putMember(late);
      await("late takes writes", () -> cluster.node("late").isReady());
    }
  }

  private static void assertStopsAndIsNamed(TestCluster cluster, String office) throws Exception {
    await("it finds out", () -> cluster.node(office).problem().orElse("").contains("not a member"));
    assertFails(ErrorCode.NOT_ALLOWED, "not a member", () -> cluster.write(office, "2", 2));
    await(
        "status names it",
        () ->
            cluster.control("a").status().nodes().getFirst().warnings().stream()
                .anyMatch(warning -> warning.startsWith(office + " is not a member")));
  }

  @Test
  void aVoterThatWasRetiredWhileDownFindsOut() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).up()) {
      cluster.stop("c");
      TestCluster.persistently(
          () -> {
            cluster.control("a").replaceVoter("c", "d");
            cluster.control("a").retire("c");
            return null;
          });
      cluster.start("c");
      await("c finds out", () -> cluster.node("c").problem().orElse("").contains("not a member"));
      assertFails(ErrorCode.NOT_ALLOWED, "not a member", () -> cluster.write("c", "1", 1));
    }
  }

  @Test
  void aJoiningOfficeIsAnsweredAtOnceAndLaterNightsSendNoRoster() throws Exception {
    // An office that writes has its address checked again once in each patience, which this
    // outlasts.
    Timing patient = Timing.of(Duration.ofSeconds(1), Duration.ofHours(1));
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withTiming(patient).up()) {
      cluster.start("new");
      cluster.control("a").putMember(new Member("new", "localhost:1", "", false, true));
      assertThat(cluster.control("new").status().nodes()).hasSize(3).allMatch(node -> node.up());
      cluster.completeRun("new");

      List<Route> ofAddresses =
          List.of(DuplicateGuard.OBSERVE.route(), DuplicateGuard.IDENTIFY.route());
      AtomicInteger rosterCalls = new AtomicInteger();
      AtomicInteger addressChecks = new AtomicInteger();
      AtomicInteger votersQuestions = new AtomicInteger();
      Map<String, Integer> checkIns = new ConcurrentHashMap<>();
      cluster.network.intercept(
          (caller, _, route) -> {
            if (route.equals(NodeCalls.CHECK_IN.route())) {
              checkIns.merge(caller, 1, Integer::sum);
            } else if (caller.equals("a") && route.equals(NodeCalls.NEWER_ROSTER.route())) {
              // An only voter asks at its start whether it has been replaced, and gets no roster.
              votersQuestions.incrementAndGet();
            } else if (ofAddresses.contains(route)) {
              addressChecks.incrementAndGet();
            } else if (route.phase().equals("members")) {
              rosterCalls.incrementAndGet();
            }
            return MemoryNetwork.Verdict.DELIVER;
          });
      runNights(cluster, 1, 8);
      // Those that follow the first night's roster may come late. One a night would make eight.
      assertThat(checkIns.values()).allMatch(count -> count <= 2);
      assertThat(votersQuestions).hasValueLessThan(8);
      assertThat(addressChecks).hasValueLessThan(8);

      checkIns.clear();
      votersQuestions.set(0);
      addressChecks.set(0);
      runNights(cluster, 9, 10);
      assertThat(checkIns).isEmpty();
      assertThat(List.of(votersQuestions, addressChecks, rosterCalls))
          .allMatch(it -> it.get() == 0);
    }
  }

  private static void runNights(TestCluster cluster, int first, int last) throws Exception {
    for (int night = first; night <= last; night++) {
      for (String office : List.of("a", "b", "new")) {
        cluster.write(office, "deed" + night, night);
      }
      assertThat(cluster.completeRun("new").facts().pairs()).isEqualTo(3L * night);
    }
  }

  @Test
  void aRevocationReachesEveryNodeAndOutlastsRestarts() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5, 1).up()) {
      cluster.stop("c");
      cluster.isolate("d");
      assertFails(ErrorCode.BAD_INPUT, "hexadecimal", () -> Revocations.ofSerial("BAD"));
      cluster.control("a").revoke("bad");
      assertThat(refusing(cluster, "bad")).containsExactly("a", "b");

      cluster.network.heal();
      cluster.up();
      assertThat(refusing(cluster, "bad")).contains("c");
      cluster.completeRun("a");
      assertThat(refusing(cluster, "bad")).containsExactly("a", "b", "c", "d");

      cluster.close();
      cluster.start("b");
      assertThat(cluster.parts("b").peers().isRevoked("bad")).isTrue();
      assertThat(refusing(cluster, "600d")).isEmpty();
    }
  }

  private static List<String> refusing(TestCluster cluster, String serial) {
    return List.of("a", "b", "c", "d").stream()
        .filter(office -> cluster.parts(office).peers().isRevoked(serial))
        .toList();
  }

  /** Tries every route id, so that a route added later cannot stay open by oversight. */
  private static void assertShutOut(Transport caller, String callee) throws InterruptedException {
    for (int id = 1; id < 256; id++) {
      if (!OPEN_ROUTES.contains(id)) {
        assertThat(outcome(caller, callee, new Route(id, "test")))
            .as("route %d of %s", id, callee)
            .containsPattern("does not know \\w+ as a (member|voter)|lacks the role");
      }
    }
  }

  private static String outcome(Transport caller, String callee, Route route)
      throws InterruptedException {
    try {
      caller.call(callee, route, new byte[0], TIMING.patience());
      return "answered";
    } catch (NearjoinException e) {
      return e.getMessage();
    }
  }
}
