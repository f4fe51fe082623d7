package nearjoin.server.node.voter;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.witnessing.MarkCalls;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.ClusterCopies;
import nearjoin.server.node.context.NodeCalls;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All voters are lost, and with them the fact that an office has joined. No run came after that.
 */
@SideBySide
class ForgottenOfficesTest {
  private static final Member LATE = new Member("late", "localhost:1", "", false, false);
  private static final List<String> VOTERS = List.of("hub-0", "hub-1", "hub-2");

  @TempDir Path folder;
  private TestCluster cluster;
  private Operator operator;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aFoundingTakesTheMembersThatAnOfficeKnows() throws Exception {
    joinLate();
    loseVoters(true);

    assertThat(cluster.found(FoundingKind.ANEW).roster().offices()).containsExactly("a", "late");

    assertThat(operator.runAtMostTwice("a").facts().pairs()).isEqualTo(1);
  }

  @Test
  void orThatAVoterKeepsBesideItsKey() throws Exception {
    joinLate();
    cluster.stop("a");
    loseVoters(false);

    assertFails(ErrorCode.NOT_ALLOWED, "founded before", () -> cluster.found(FoundingKind.FIRST));
    assertThat(cluster.found(FoundingKind.ANEW).roster().offices()).containsExactly("a", "late");
  }

  @ParameterizedTest
  @EnumSource(FoundingKind.class)
  void noRunCompletesWithoutAnOfficeThatOneOfItsOwnKnows(FoundingKind kind) throws Exception {
    joinLate();
    cluster.stop("a");
    loseVoters(true);
    cluster.found(kind);
    if (kind == FoundingKind.RESTORE) {
      operator.restore("hub-0");
    }
    cluster.start("a");
    await("a has the new roster", () -> !knowsLate("a"));
    cluster.stop("a");
    Folders.delete(cluster.parts("a").data());
    cluster.start("a");
    // Its records may show the earlier log a moment before its roster does.
    assertRunFails("No run completes until");
    await("the roster is in", () -> !cluster.control("hub-0").disputedOffices().isEmpty());

    assertRunsFailUntilLateJoins();
  }

  @Test
  void alsoIfOnlyTheRunTellsItOfTheNewRoster() throws Exception {
    joinLate();
    cluster.network.intercept(
        (caller, callee, _) ->
            caller.equals("a") || callee.equals("a") ? Verdict.LOSE_REQUEST : Verdict.DELIVER);
    loseVoters(true);
    cluster.found(FoundingKind.ANEW);
    boolean[] asked = {false};
    cluster.network.intercept(
        (caller, callee, route) -> {
          asked[0] |= route.equals(OfficeCalls.CUTOFF.route());
          boolean tells =
              (callee.equals("a") && route.phase().equals("members"))
                  || (caller.equals("a") && route.phase().equals("members"))
                  || (caller.equals("a") && route.equals(NodeCalls.CHECK_IN.route()));
          return tells && !asked[0] ? Verdict.LOSE_REQUEST : Verdict.DELIVER;
        });
    assertThat(knowsLate("a")).isTrue();

    assertRunsFailUntilLateJoins();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetiredOfficeHoldsUpNoRun(boolean forgottenFirst) throws Exception {
    joinLate();
    if (forgottenFirst) {
      cluster.stop("a");
      loseVoters(true);
      cluster.found(FoundingKind.ANEW);
      cluster.start("a");
    }
    retireLate();
    assertThat(cluster.completeRun("hub-0").cutoffs()).containsOnlyKeys("a");

    loseVoters(true);
    cluster.found(FoundingKind.ANEW);

    assertThat(operator.runAtMostTwice("hub-0").cutoffs()).containsOnlyKeys("a");
  }

  @Test
  void norDoesOneWhoseRetirementIsInTheBackup() throws Exception {
    joinLate();
    retireLate();
    operator.backUp("hub-0");
    loseVoters(true);

    operator.restore("hub-0");

    assertThat(operator.runAtMostTwice("hub-0").cutoffs()).containsOnlyKeys("a");
  }

  @Test
  void aRetirementThatTheVotersHaveLostCanBeRepeatedWithoutTheOffice() throws Exception {
    joinLate();
    operator.backUp("hub-0");
    retireLate();
    cluster.stop("late");
    loseVoters(true);
    operator.restore("hub-0");
    RunReport run = cluster.awaitEnd("hub-0", cluster.startRun("hub-0", Duration.ofMinutes(1)));
    assertThat(run.failure()).contains("late (retired)");

    retireLate();

    assertThat(cluster.completeRun("hub-0").cutoffs()).containsOnlyKeys("a");
  }

  @Test
  void noRunCompletesWithoutAnOfficeThatHasReturnedSinceTheBackup() throws Exception {
    joinLate();
    retireLate();
    operator.backUp("hub-0");
    cluster.control("hub-0").putMember(LATE);
    await("a knows", () -> knowsLate("a"));
    loseVoters(true);

    operator.restore("hub-0");

    assertRunsFailUntilLateJoins();
  }

  @Test
  void oneThatJoinedAndRetiredSinceTheBackupHoldsUpNoRun() throws Exception {
    joinLate();
    retireLate();
    cluster.stop("late");
    loseVoters(true);
    operator.restore("hub-0");

    assertThat(cluster.completeRun("hub-0").cutoffs()).containsOnlyKeys("a");
  }

  @Test
  void anOfficeThatNobodyRemembersSpeaksUpOnceItsConnectionHasBroken() throws Exception {
    joinLate();
    cluster.stop("a");
    cluster.wipe("a");
    loseVoters(true);
    cluster.parts("late").peers().noteDisconnect("hub-0");
    cluster.found(FoundingKind.FIRST);
    cluster.start("a");

    await(
        "status names it",
        () -> cluster.control("hub-0").status().toString().contains("late (joined)"));
    assertRunFailsForLate();
  }

  @ParameterizedTest
  @EnumSource(FoundingKind.class)
  void noRunCompletesWhileThatOfficeIsDown(FoundingKind kind) throws Exception {
    joinLate();
    cluster.stop("late");
    cluster.stop("a");
    ClusterCopies.delete(cluster.parts("a").data(), cluster.parts("a").mirror());
    loseVoters(true);
    persistently(() -> cluster.control("hub-0").found(kind));
    if (kind == FoundingKind.RESTORE) {
      operator.restoreUnconfirmed("hub-0", false);
    }
    cluster.start("a");

    assertRunFails("office confirm");
    assertRunFails("office confirm");
    assertFails(ErrorCode.BAD_INPUT, "The list lacks a.", () -> confirm("late"));
    assertThat(confirm("a", "late", "mistyped")).containsExactly("late", "mistyped");
    persistently(() -> cluster.control("hub-0").retire("mistyped"));
    assertRunFailsForLate();

    cluster.control("hub-0").putMember(LATE);
    cluster.start("late");
    assertThat(operator.runAtMostTwice("hub-0").cutoffs()).containsKey("late");
    assertFails(ErrorCode.BAD_INPUT, "The cluster lacks b.", () -> confirm("a", "late", "b"));
  }

  @Test
  void norIfAnOfficeWithoutRecordsHasOnlyARosterFromBeforeTheJoin() throws Exception {
    cluster = new TestCluster(folder, 1, 1).withHubs(3, 3).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    cluster.stop("a");
    cluster.control("hub-0").putMember(LATE);
    loseVoters(true);
    cluster.found(FoundingKind.FIRST);
    cluster.start("a");

    assertRunFails("office confirm");
    assertRunFails("office confirm");
  }

  @Test
  void aHubStaysRetiredAlthoughAnOlderBackupWasRestoredFirst() throws Exception {
    cluster = new TestCluster(folder, 1, 1).withHubs(4, 3).up();
    operator = new Operator(cluster, folder.resolve("older.zip"));
    Operator withNewer = new Operator(cluster, folder.resolve("newer.zip"));
    operator.backUp("hub-0");
    persistently(() -> cluster.control("hub-0").retire("hub-3"));
    withNewer.backUp("hub-0");

    for (Operator restorer : List.of(operator, withNewer)) {
      restorer.emptyDataDisks(VOTERS);
      restorer.restore("hub-0");
      restorer.awaitSettled("hub-0", VOTERS);
    }

    assertThat(operator.members("hub-0")).extracting(Member::office).doesNotContain("hub-3");
    operator.runAtMostTwice("hub-0");
  }

  @Test
  void aRetiredHubsNameIsNotGivenToAnOffice() throws Exception {
    cluster = new TestCluster(folder, 1, 1).withHubs(4, 3).up();
    persistently(() -> cluster.control("hub-0").retire("hub-3"));

    Member office = new Member("hub-3", "localhost:1", "", false, false);
    assertFails(
        ErrorCode.NOT_ALLOWED,
        "cannot become an office",
        () -> cluster.control("hub-0").putMember(office));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aStaleVoterThatIsTrustedAloneCompletesNoRunUnconfirmed(int started) throws Exception {
    cluster = new TestCluster(folder, 1, 1).withHubs(3, 3).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    cluster.completeRun("hub-0");
    cluster.stop("a");
    cluster.stop("hub-0");
    persistently(
        () -> {
          cluster.control("hub-1").putMember(LATE);
          return null;
        });
    cluster.close();
    for (String lost : List.of("hub-1", "hub-2")) {
      cluster.wipe(lost);
      Folders.delete(cluster.keyFolder(lost));
    }
    List<String> voters = VOTERS.subList(0, started);
    voters.forEach(cluster::start);
    operator.trust(voters);
    operator.awaitReady(voters);
    cluster.start("a");

    assertRunFails("office confirm");
    assertThat(confirm("a", "late")).containsExactly("late");
    assertRunFailsForLate();
  }

  @Test
  void norDoesAnOnlyVoterThatIsTrustedWithAShortLog() throws Exception {
    cluster = new TestCluster(folder, 2, 1).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    Path old = operator.snapshot("a");
    cluster.stop("b");
    cluster.control("a").putMember(LATE);
    cluster.stop("a");
    Folders.delete(cluster.parts("a").data());
    Files.move(old.resolve("data"), cluster.parts("a").data());
    // No roster is left that has the office.
    Files.delete(cluster.parts("a").mirror().resolve(ClusterCopies.ROSTER));
    Folders.delete(cluster.keyFolder("a"));
    cluster.start("b");
    cluster.start("a");
    operator.awaitProblem("a", "had acknowledged");
    operator.trust(List.of("a"));
    cluster.stop("a");
    cluster.up();

    RunReport run = cluster.awaitEnd("a", cluster.startRun("a", Duration.ofMinutes(1)));
    assertThat(run.failure()).contains("office confirm");
  }

  @Test
  void norDoVotersWhoseOfficesShowALostRun() throws Exception {
    Map<String, Path> old = snapshotVoters();
    cluster.completeRun("hub-0");
    putBack(old);
    cluster.up();

    cluster.acceptLoss("hub-0");
    // It may fail over its number alone.
    cluster.awaitEnd("hub-0", cluster.startRun("hub-0", Duration.ofMinutes(1)));
    assertRunFails("office confirm");
    confirm("a");
    operator.runAtMostTwice("hub-0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewOfficeTakesNoWriteThatOnlyTheVotersWouldMiss(boolean overridden) throws Exception {
    Map<String, Path> old = snapshotVoters();
    cluster.stop("a");
    cluster.control("hub-0").putMember(LATE);
    cluster.start("late");
    await(
        "it has asked the voters",
        () ->
            cluster
                .node("late")
                .problem()
                .map(it -> it.contains("heard of its joining"))
                .orElse(true));
    assertFails(ErrorCode.NOT_READY, "", () -> cluster.write("late", "1", 1));

    if (overridden) {
      confirm("a", "late");
      operator.save("late", 1);
      return;
    }
    cluster.start("a");
    operator.save("late", 1);
    putBack(old);
    cluster.up();

    cluster.acceptLoss("hub-0");
    assertRunFailsForLate();
  }

  @Test
  void norIfOnlyTheLogsWitnessesKnewOfIt() throws Exception {
    cluster = new TestCluster(folder, 3, 1).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    operator.awaitLogWitnesses("a", List.of("b", "c"));
    Path old = operator.snapshot("a");
    // The entry alone, so that no member is sent the roster.
    cluster.network.intercept(
        (_, _, route) ->
            route.phase().equals(MarkCalls.HOLD.phase())
                ? MemoryNetwork.Verdict.DELIVER
                : MemoryNetwork.Verdict.LOSE_REQUEST);
    // A check-in that is under way would still be answered with it.
    List.of("b", "c").forEach(cluster::stop);
    List.of("b", "c").forEach(cluster::start);
    cluster.node("a").runLog().orElseThrow().submit(new Entry.PutMember(LATE));
    cluster.stop("a");
    assertThat(List.of("b", "c")).noneMatch(this::knowsLate);
    cluster.putBack("a", old);
    Folders.delete(cluster.keyFolder("a"));
    cluster.network.intercept((_, _, _) -> MemoryNetwork.Verdict.DELIVER);
    cluster.up();

    cluster.acceptLoss("a");
    RunReport run = cluster.awaitEnd("a", cluster.startRun("a", Duration.ofMinutes(1)));
    assertThat(run.failure()).contains("office confirm");
  }

  private Map<String, Path> snapshotVoters() throws Exception {
    cluster = new TestCluster(folder, 1, 1).withHubs(3, 3).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    cluster.close();
    Map<String, Path> old = new TreeMap<>();
    for (String voter : VOTERS) {
      old.put(voter, cluster.copy(voter));
    }
    cluster.up();
    return old;
  }

  /** Leaves all nodes stopped. */
  private void putBack(Map<String, Path> old) throws Exception {
    cluster.close();
    for (String voter : VOTERS) {
      cluster.putBack(voter, old.get(voter));
      Folders.delete(cluster.keyFolder(voter));
    }
  }

  private void retireLate() throws Exception {
    persistently(() -> cluster.control("hub-0").retire("late"));
    await("a knows of the retirement", () -> !knowsLate("a"));
  }

  private List<String> confirm(String... offices) throws Exception {
    return persistently(() -> cluster.control("hub-0").confirmOffices(List.of(offices)));
  }

  private void assertRunFailsForLate() throws Exception {
    assertRunFails("joined or retired: late (joined).");
  }

  private void assertRunFails(String why) throws Exception {
    RunReport run = cluster.awaitEnd("hub-0", cluster.startRun("hub-0", Duration.ofMinutes(1)));
    assertThat(run.failure()).contains(why);
  }

  private void assertRunsFailUntilLateJoins() throws Exception {
    assertRunFailsForLate();
    assertRunFailsForLate();
    confirm("a", "late");
    cluster.control("hub-0").putMember(LATE);
    assertThat(cluster.completeRun("hub-0").facts().pairs()).isEqualTo(1);
  }

  /** The voters' backup is from before. */
  private void joinLate() throws Exception {
    cluster = new TestCluster(folder, 1, 1).withHubs(3, 3).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    operator.backUp("hub-0");
    cluster.control("hub-0").putMember(LATE);
    cluster.start("late");
    operator.awaitReady(List.of("late"));
    cluster.write("a", "1", 1);
    cluster.write("late", "1", 1);
    await("all know", () -> knowsLate("a") && VOTERS.stream().allMatch(this::knowsLate));
  }

  private boolean knowsLate(String member) {
    return cluster.node(member).peering().roster().get().hasMember("late");
  }

  private void loseVoters(boolean withKeyFolders) throws Exception {
    VOTERS.forEach(cluster::stop);
    for (String voter : VOTERS) {
      cluster.wipe(voter);
      if (withKeyFolders) {
        Folders.delete(cluster.keyFolder(voter));
      }
    }
    VOTERS.forEach(cluster::start);
    operator.awaitReadyOrUnfounded(VOTERS);
  }
}
