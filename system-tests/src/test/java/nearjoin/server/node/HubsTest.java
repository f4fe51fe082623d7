package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import nearjoin.cluster.erasure.ErasureCalls;
import nearjoin.cluster.erasure.ErasureReceipt;
import nearjoin.cluster.log.ErasureDebts.Debt;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunTraffic;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.context.JoinFactory;
import nearjoin.server.node.status.ClusterStatus;
import nearjoin.verdicts.StoredWords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HubsTest {
  private static final List<String> VOTING_HUBS = List.of("hub-0", "hub-1", "hub-2");
  private static final int DEEDS = 20;

  @TempDir Path folder;

  @Test
  void hubsOwnAndVoteAndOnlyOfficesHaveCutoffs() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).withHubs(3, 3).up()) {
      RunReport run = writeAndRun(cluster, "hub-0");

      assertThat(run.cutoffs()).containsOnlyKeys("a", "b", "c");
      assertThat(owners(cluster)).isNotEmpty().isSubsetOf(VOTING_HUBS);
      RunTraffic traffic = run.published().traffic();
      assertThat(traffic.estimatedNodes()).isEmpty();
      assertThat(traffic.byNode().keySet()).containsAll(VOTING_HUBS);
      assertThat(traffic.bytesBetweenSites()).isPositive().isLessThan(traffic.bytesMoved());
      assertThat(cluster.parts("hub-0").storeFolder()).doesNotExist();
      assertThat(cluster.control("hub-0").status().mirroredOnOneDisk()).containsAll(VOTING_HUBS);
      assertThatThrownBy(() -> cluster.write("hub-0", "x", 1)).hasMessageContaining("is a hub");
      assertThatThrownBy(() -> cluster.control("hub-0").eraser().erase("hub-1", "x", "boss"))
          .hasMessageContaining("is a hub");
      assertThatThrownBy(() -> cluster.control("hub-0").acceptLoss("hub-1", "Fire"))
          .hasMessageContaining("is a hub");
    }
  }

  @Test
  void aLostHubsCellMovesAndTheHubDropsItOnItsReturn() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withHubs(4, 3).up()) {
      writeAndRun(cluster, "hub-0");
      assertThat(owners(cluster)).contains("hub-3");
      assertThat(cellFolders(cluster, "hub-3")).isNotEmpty();
      cluster.stop("hub-3");
      cluster.write("a", "late", DEEDS);
      cluster.write("b", "late", DEEDS);

      assertThat(cluster.completeRun("hub-0").published().pairs()).isEqualTo(DEEDS + 1);
      assertThat(owners(cluster)).isSubsetOf(VOTING_HUBS);
      // It owns nothing now.
      assertThat(cluster.completeRun("hub-0").published().pairs()).isEqualTo(DEEDS + 1);

      // Otherwise its old files would make the lost hub the best standby.
      await(
          "another hub stands by",
          () ->
              cluster.completeRun("hub-0").finished()
                  && cluster.control("hub-0").status().nodes().stream()
                      .anyMatch(node -> node.up() && node.roles().contains("standby")));

      cluster.start("hub-3");
      await(
          "it drops the cell",
          () -> cluster.completeRun("hub-0").finished() && cellFolders(cluster, "hub-3").isEmpty());
    }
  }

  @Test
  void aStandbyShowsInStatusAndTakesOverWithoutAResend() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withHubs(4, 3).up()) {
      writeAndRun(cluster, "hub-0");
      await(
          "a standby has the cell",
          () ->
              cluster.control("hub-0").status().nodes().stream()
                  .anyMatch(node -> node.roles().contains("standby")));
      for (int run = 0; run < 2; run++) {
        cluster.completeRun("hub-0");
      }
      cluster.stop("hub-3");
      cluster.write("a", "late", DEEDS);
      cluster.write("b", "late", DEEDS);

      RunReport.Published found = cluster.completeRun("hub-0").published();

      assertThat(found.pairs()).isEqualTo(DEEDS + 1);
      assertThat(found.notes()).containsEntry("mode", "changes only");
    }
  }

  @Test
  void aRunningClusterMovesItsCellsAndVotersToHubsAndGoesToFiveVoters() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      Operator operator = new Operator(cluster, folder.resolve("backup"));
      writeAndRun(cluster, "a");
      List<String> before = owners(cluster);
      List<String> hubs = List.of("hub-0", "hub-1", "hub-2", "hub-3", "hub-4");
      for (String hub : hubs) {
        cluster.start(hub);
        put(
            cluster,
            "a",
            new Member(hub, "localhost:1", "http://localhost:1", false, true, true, "head"));
      }
      operator.awaitReady(hubs);
      cluster.completeRun("a");
      assertThat(owners(cluster)).as("adding a hub resends nothing").isEqualTo(before);

      for (String office : before) {
        put(cluster, "a", new Member(office, "localhost:1", "http://localhost:1", false, false));
      }
      assertThat(cluster.completeRun("a").published().pairs()).isEqualTo(DEEDS);
      assertThat(owners(cluster)).isSubsetOf(hubs);

      operator.replace("b", "a", "hub-0");
      operator.replace("hub-0", "b", "hub-1");
      operator.replace("hub-0", "c", "hub-2");
      for (int repeat = 0; repeat < 2; repeat++) {
        persistently(
            () -> {
              cluster.control("hub-0").addVoters("hub-3", "hub-4");
              return null;
            });
      }
      assertThat(operator.voters("hub-0")).isEqualTo(hubs);
      assertThatThrownBy(
              () ->
                  persistently(
                      () -> {
                        cluster.control("hub-0").addVoters("a", "b");
                        return null;
                      }))
          .hasMessageContaining("7 voters");

      cluster.stop("hub-0");
      cluster.stop("hub-1");
      cluster.write("a", "late", DEEDS);
      cluster.write("b", "late", DEEDS);
      assertThat(cluster.completeRun("hub-4").published().pairs()).isEqualTo(DEEDS + 1);
    }
  }

  @Test
  void aBackupBringsBackVotersThatAreHubsAndAnErasureReachesThem() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withHubs(4, 3).up()) {
      Operator operator = new Operator(cluster, folder.resolve("backup"));
      long run = writeAndRun(cluster, "hub-0").run();
      operator.backUp("hub-0");
      VOTING_HUBS.forEach(cluster::stop);
      for (String hub : VOTING_HUBS) {
        cluster.wipe(hub);
      }
      VOTING_HUBS.forEach(cluster::start);
      operator.restore("hub-0");

      assertThat(
              persistently(() -> cluster.node("hub-1").openResult(OptionalLong.empty()))
                  .report()
                  .run())
          .isEqualTo(run);
      assertThat(operator.members("hub-0")).filteredOn(Member::hub).hasSize(4);
      operator.erase("hub-0", "a", "deed-0");
      assertThat(operator.runAtMostTwice("hub-0").published().pairs()).isEqualTo(DEEDS - 1);
    }
  }

  enum LateHub {
    RETURNS,
    RETURNS_AT_ANOTHER_SITE,
    IS_RETIRED
  }

  @ParameterizedTest
  @EnumSource
  void aHubThatMissedAnErasureHasItsNeighboursAskedAgain(LateHub late) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withHubs(4, 3)) {
      List<String> forgot = watchErasures(cluster, _ -> {});
      writeAndRun(cluster.up(), "hub-0");
      cluster.stop("hub-3");
      await(
          "only that hub is missing",
          () -> erase(cluster).notReached().keySet().equals(Set.of("hub-3")));
      forgot.clear();

      if (late == LateHub.IS_RETIRED) {
        forgot.add("hub-3");
        persistently(() -> cluster.control("hub-0").retire("hub-3"));
      } else {
        if (late == LateHub.RETURNS_AT_ANOTHER_SITE) {
          Member was = cluster.control("hub-0").members().getLast();
          put(
              cluster,
              "hub-0",
              new Member("hub-3", was.address(), was.api(), false, true, true, "elsewhere"));
        }
        cluster.start("hub-3");
      }

      awaitSettledDebts(cluster);
      List<String> since = forgot.stream().dropWhile(it -> !it.equals("hub-3")).toList();
      assertThat(since).containsAll(VOTING_HUBS);
      int last = VOTING_HUBS.stream().mapToInt(since::indexOf).max().orElseThrow();
      assertThat(since.subList(last, since.size()))
          .as("the last to answer may have been a head, and given rows to the others")
          .containsAll(VOTING_HUBS);
      await("the erasure is complete", () -> erase(cluster).complete());
    }
  }

  @Test
  void aHubThatRetiredInDebtIsAskedOnceItHasJoinedAgain() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withHubs(4, 3)) {
      List<String> forgot = watchErasures(cluster, _ -> {});
      writeAndRun(cluster.up(), "hub-0");
      Member late = cluster.control("hub-0").members().getLast();
      cluster.stop("hub-3");
      await(
          "only that hub is missing",
          () -> erase(cluster).notReached().keySet().equals(Set.of("hub-3")));
      persistently(() -> cluster.control("hub-0").retire("hub-3"));
      awaitSettledDebts(cluster);
      forgot.clear();

      put(cluster, "hub-0", late);
      cluster.start("hub-3");

      awaitSettledDebts(cluster);
      assertThat(forgot).contains("hub-3");
    }
  }

  @Test
  void hubsAreAskedAgainIfACellChangesHandsWhileTheyAnswer() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withHubs(4, 3)) {
      AtomicInteger callsBeforeTheHeldOne = new AtomicInteger(-1);
      CompletableFuture<Void> moved = new CompletableFuture<>();
      List<String> forgot =
          watchErasures(
              cluster,
              hub -> {
                if (hub.equals("hub-1") && callsBeforeTheHeldOne.getAndDecrement() == 0) {
                  moved.join();
                }
              });
      writeAndRun(cluster.up(), "hub-0");
      cluster.stop("hub-3");
      await(
          "only that hub is missing",
          () -> erase(cluster).notReached().keySet().equals(Set.of("hub-3")));
      forgot.clear();
      callsBeforeTheHeldOne.set(1);
      try {
        cluster.start("hub-3");
        await(
            "all but hub-1 have answered the last round",
            () ->
                Collections.frequency(forgot, "hub-3") >= 3
                    && Collections.frequency(forgot, "hub-0") >= 2
                    && Collections.frequency(forgot, "hub-2") >= 2);
        assertThat(owners(cluster)).contains("hub-3");
        cluster.stop("hub-3");
        cluster.completeRun("hub-0");
        assertThat(owners(cluster)).doesNotContain("hub-3");
        cluster.start("hub-3");
        forgot.clear();
      } finally {
        moved.complete(null);
      }

      awaitSettledDebts(cluster);
      assertThat(VOTING_HUBS)
          .as("a new head may have had rows, and passed them to hubs that had answered")
          .allMatch(hub -> Collections.frequency(forgot, hub) >= 2);
    }
  }

  @Test
  void aNodeThatTheRosterHasAsAHubTakesNoWriteWhateverItsConfiguration() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      put(
          cluster,
          "a",
          new Member("z", "localhost:1", "http://localhost:1", false, true, true, null));
      cluster.start("z");

      await("it knows", () -> cluster.node("z").problem().orElse("").contains("is a hub"));
      assertThatThrownBy(() -> cluster.write("z", "x", 1))
          .hasMessageContaining("Set 'hub' to true");
    }
  }

  /** Lists the members that drop an office's signatures, as they answer. */
  private static List<String> watchErasures(TestCluster cluster, Consumer<String> beforeEach) {
    List<String> forgot = new CopyOnWriteArrayList<>();
    cluster.tamper(
        wire ->
            new ForwardingTransport() {
              @Override
              public Transport inner() {
                return wire;
              }

              @Override
              public byte[] call(String peer, Route route, byte[] request, Duration patience)
                  throws InterruptedException {
                if (!route.equals(ErasureCalls.FORGET.route())) {
                  return wire.call(peer, route, request, patience);
                }
                beforeEach.accept(peer);
                byte[] answer = wire.call(peer, route, request, patience);
                forgot.add(peer);
                return answer;
              }
            });
    return forgot;
  }

  private static void awaitSettledDebts(TestCluster cluster) throws Exception {
    RunLog log = StoredWords.logOf(cluster.control("hub-0").verdicts());
    await(
        "the leader settles the debts, with no further call",
        () -> log.read(it -> it.erasureDebts().all()).stream().allMatch(Debt::isSettled));
  }

  private static RunReport writeAndRun(TestCluster cluster, String via) throws Exception {
    for (int deed = 0; deed < DEEDS; deed++) {
      cluster.write("a", "deed-" + deed, deed);
      cluster.write("b", "deed-" + deed, deed);
    }
    RunReport run = cluster.completeRun(via);
    assertThat(run.published().pairs()).isEqualTo(DEEDS);
    return run;
  }

  private static ErasureReceipt erase(TestCluster cluster) throws Exception {
    return persistently(() -> cluster.control("hub-0").eraser().erase("a", "deed-0", "boss"));
  }

  private static void put(TestCluster cluster, String via, Member member) throws Exception {
    persistently(
        () -> {
          cluster.control(via).putMember(member);
          return null;
        });
  }

  private static List<String> owners(TestCluster cluster) throws Exception {
    return cluster.control(cluster.leader()).status().nodes().stream()
        .filter(node -> node.roles().contains("owner"))
        .map(ClusterStatus.NodeStatus::office)
        .toList();
  }

  private static List<Path> cellFolders(TestCluster cluster, String hub) throws IOException {
    try (Stream<Path> files =
        Files.list(cluster.parts(hub).workFolder().resolve(JoinFactory.SIGNATURES_FOLDER))) {
      return files.filter(it -> it.getFileName().toString().startsWith("cell-")).toList();
    }
  }
}
