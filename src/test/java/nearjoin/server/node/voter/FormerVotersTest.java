package nearjoin.server.node.voter;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.issues.ExpectedToFail;
import nearjoin.server.node.Control;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.membership.DuplicateGuard;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Offices that have handed their votes on, and come back with an old run log or with none. */
@SideBySide
class FormerVotersTest {
  private static final List<String> FOUNDERS = List.of("a", "b", "c");
  private static final List<String> SUCCESSORS = List.of("d", "e", "f");

  @TempDir Path folder;
  private TestCluster cluster;
  private Operator operator;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void theRoleGoesBackToAnOfficeWhoseLogIsFromBeforeTheLoss() throws Exception {
    found(2, 1);
    for (int i = 0; i < 60; i++) {
      persistently(() -> cluster.control("a").settings());
    }
    handOn("a", "b");
    cluster.stop("b");
    Folders.delete(cluster.parts("b").runLogFolder());
    cluster.up();
    persistently(() -> cluster.control("b").revoke("abc"));

    handOn("b", "a");

    assertHoldsRevocation("a");
  }

  @Test
  void andToOneWhoseDataDiskIsFromItsTimeAsTheVoter() throws Exception {
    found(2, 1);
    cluster.stop("a");
    Path old = cluster.copy("a").resolve("data");
    cluster.up();
    handOn("a", "b");
    persistently(() -> cluster.control("b").revoke("abc"));
    cluster.stop("a");
    Folders.delete(cluster.parts("a").data());
    Files.move(old, cluster.parts("a").data());

    cluster.start("a");
    assertThat(votersKnownTo("a")).containsExactly("b");
    handOn("b", "a");

    assertHoldsRevocation("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOnlyVoterWhoseWholeMachineGoesBackGivesWayToTheWordOfTwo(boolean cutOff) throws Exception {
    rollBackToBeforeTheReplacement(3);
    if (cutOff) {
      cluster.isolate("a");
    }
    cluster.start("a");
    if (cutOff) {
      operator.awaitReady(List.of("a"));
      operator.members("a");
      cluster.network.heal();
    }

    await("a knows", () -> votersKnownTo("a").equals(List.of("b")));
    await(
        "a misses its write",
        () -> cluster.node("a").problem().orElse("").contains("before write 1"));
  }

  @Test
  void andStopsAtTheWordOfOne() throws Exception {
    rollBackToBeforeTheReplacement(2);
    cluster.start("a");

    await("a waits", () -> cluster.node("a").problem().orElse("").contains("its role on to b"));
    assertThat(votersKnownTo("a")).containsExactly("a");
    assertFails(ErrorCode.NOT_READY, "its role on to b", () -> cluster.write("a", "1", 1));

    cluster.stop("a");
    Folders.delete(cluster.parts("a").runLogFolder());
    cluster.start("a");
    await("a knows", () -> votersKnownTo("a").equals(List.of("b")));
  }

  @Test
  void alsoIfAnOfficeThatMissedTheReplacementHasAnsweredFirst() throws Exception {
    found(3, 1);
    cluster.stop("a");
    cluster.stop("c");
    Path old = cluster.copy("a");
    cluster.start("a");
    operator.awaitReady(List.of("a"));
    handOn("a", "b");
    cluster.stop("a");
    cluster.stop("b");
    cluster.putBack("a", old);
    Folders.delete(cluster.keyFolder("a"));
    cluster.start("c");
    cluster.start("a");
    operator.members("a");
    cluster.network.cut("b", "c");
    cluster.network.cut("c", "b");

    cluster.start("b");

    await("a waits", () -> cluster.node("a").problem().orElse("").contains("its role on to b"));
  }

  @Test
  void everyMemberIsToldOfAReplacementWithoutARun() throws Exception {
    found(3, 1);
    await(
        "all have checked in",
        () ->
            cluster.node("a").peering().roster().get().clusterVersion() == Release.THIS.version());

    handOn("a", "b");

    await("c knows", () -> votersKnownTo("c").equals(List.of("b")));
  }

  /** A request then waits for the check for minutes, however busy the machine is. */
  @Test
  void aMovedOnlyVotersFormerMachineAnswersNothingOnceItWakes() throws Exception {
    Timing patient = Timing.of(Duration.ofSeconds(1), Duration.ofMinutes(5));
    cluster = new TestCluster(folder, 2, 1).withTiming(patient).up();
    DuplicateGuard.IDENTIFY.serve(cluster.network.takeOver("a"), (_, _) -> false);

    cluster.shiftClock(Duration.ofMinutes(20));

    assertFails(ErrorCode.NOT_READY, "Another process", () -> cluster.control("a").revocations());
  }

  @ExpectedToFail(bug = 414)
  @Test
  void norAfterAPauseThatIsTooShortToNotice() throws Exception {
    Timing patient = Timing.of(Duration.ofSeconds(1), Duration.ofMinutes(5));
    cluster = new TestCluster(folder, 2, 1).withTiming(patient).up();
    DuplicateGuard.IDENTIFY.serve(cluster.network.takeOver("a"), (_, _) -> false);

    cluster.shiftClock(Duration.ofMinutes(1));

    assertFails(ErrorCode.NOT_READY, "Another process", () -> cluster.control("a").revocations());
  }

  @Test
  void andFindsOutWithoutARequestThoughTheFirstMembersAreDown() throws Exception {
    found(4, 1);
    cluster.stop("b");
    cluster.stop("c");

    DuplicateGuard.IDENTIFY.serve(cluster.network.takeOver("a"), (_, _) -> false);

    await("a knows", () -> cluster.node("a").problem().orElse("").contains("Another process"));
  }

  @Test
  void anOnlyVoterThatHasNotBeenPausedDoesNotWaitForItsCheck() throws Exception {
    Timing patient = Timing.of(Duration.ofSeconds(1), Duration.ofHours(1));
    cluster = new TestCluster(folder, 2, 1).withTiming(patient).up();
    cluster.stop("b");

    cluster.shiftClock(Duration.ofMinutes(70));

    assertTimeoutPreemptively(Duration.ofMinutes(1), () -> cluster.control("a").revocations());
  }

  @ExpectedToFail(bug = 334)
  @Test
  void andDeniesNoRunWhileItReachesNoMember() throws Exception {
    rollBackToBeforeTheReplacement(3);
    cluster.isolate("a");

    cluster.start("a");

    assertDeniesNoRun("a");
  }

  private void rollBackToBeforeTheReplacement(int offices) throws Exception {
    found(offices, 1);
    cluster.stop("a");
    Path old = cluster.copy("a");
    cluster.up().write("a", "1", 1);
    cluster.completeRun("a");
    handOn("a", "b");
    await("all know", () -> persistently(() -> cluster.control("b").revoke("abc")).isEmpty());
    cluster.stop("a");
    cluster.putBack("a", old);
    Folders.delete(cluster.keyFolder("a"));
  }

  @Test
  void anOnlyVoterThatLosesBothDisksRemembersItsSuccessor() throws Exception {
    found(2, 1);
    handOn("a", "b");
    cluster.stop("a");
    cluster.stop("b");
    cluster.wipe("a");

    cluster.start("a");

    assertThat(votersKnownTo("a")).containsExactly("b");
    cluster.up();
    assertThat(cluster.completeRun("a").run()).isEqualTo(1);
  }

  @Test
  void soDoThreeFounders() throws Exception {
    replaceAndWipeFounders();
    SUCCESSORS.forEach(cluster::stop);

    FOUNDERS.forEach(cluster::start);

    for (String founder : FOUNDERS) {
      await(founder + " knows", () -> votersKnownTo(founder).equals(SUCCESSORS));
    }
    cluster.up();
    assertThat(cluster.completeRun("a").run()).isEqualTo(2);
  }

  @Test
  void foundersThatHaveKeptNothingAreNotFoundedIfMembersNameOtherVoters() throws Exception {
    replaceAndWipeFounders();
    for (String founder : FOUNDERS) {
      Folders.delete(cluster.keyFolder(founder));
    }

    FOUNDERS.forEach(cluster::start);

    for (FoundingKind kind : List.of(FoundingKind.FIRST, FoundingKind.RESTORE)) {
      assertFails(ErrorCode.NOT_ALLOWED, "the voters are d, e, f", () -> cluster.found(kind));
    }
    assertThat(cluster.found(FoundingKind.ANEW).roster().voters()).isEqualTo(FOUNDERS);
  }

  @Test
  void andDenyNoRunWhileNoMemberAnswers() throws Exception {
    replaceAndWipeFounders();
    SUCCESSORS.forEach(cluster::stop);
    for (String founder : FOUNDERS) {
      Folders.delete(cluster.keyFolder(founder));
    }

    FOUNDERS.forEach(cluster::start);

    assertFails(ErrorCode.NOT_READY, "voter found", () -> awaitUnfounded("a").latestComplete());
    SUCCESSORS.forEach(cluster::start);
    assertThat(persistently(() -> cluster.control("d").latestComplete())).isPresent();
  }

  private Control awaitUnfounded(String voter) throws Exception {
    await(
        voter + " waits for an operator",
        () -> cluster.node(voter).problem().equals(Optional.of(RunLog.UNFOUNDED)));
    return cluster.control(voter);
  }

  private void assertDeniesNoRun(String office) throws Exception {
    try {
      assertThat(persistently(() -> cluster.control(office).latestComplete())).isPresent();
    } catch (NearjoinException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.NOT_READY);
    }
  }

  private void replaceAndWipeFounders() throws Exception {
    found(6, 3);
    cluster.completeRun("a");
    for (int seat = 0; seat < FOUNDERS.size(); seat++) {
      handOn(FOUNDERS.get(seat), SUCCESSORS.get(seat));
    }
    for (String founder : FOUNDERS) {
      cluster.stop(founder);
      cluster.wipe(founder);
    }
  }

  private void found(int offices, int voters) throws Exception {
    cluster = new TestCluster(folder, offices, voters).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
  }

  private void handOn(String leaving, String joining) throws Exception {
    operator.replace(leaving, leaving, joining);
    await(leaving + " has left", () -> !votersKnownTo(leaving).contains(leaving));
  }

  private List<String> votersKnownTo(String office) {
    return cluster.node(office).peering().roster().get().voters();
  }

  private void assertHoldsRevocation(String voter) throws Exception {
    assertThat(operator.voters(voter)).containsExactly(voter);
    List<String> revoked =
        cluster.node(voter).runLog().orElseThrow().read(it -> List.copyOf(it.roster().revoked()));
    assertThat(revoked).containsExactly("abc");
  }
}
