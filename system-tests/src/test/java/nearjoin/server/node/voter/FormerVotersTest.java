package nearjoin.server.node.voter;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.pki.Revocations;
import nearjoin.server.node.Control;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
  void everyMemberIsToldOfAReplacementWithoutARun() throws Exception {
    found(5, 3);

    handOn("a", "d");

    await("e knows", () -> votersKnownTo("e").equals(List.of("b", "c", "d")));
  }

  @Test
  void theRoleGoesBackToAnOfficeWhoseLogIsFromBeforeTheLossOfAllOthers() throws Exception {
    found(4, 3);
    for (int i = 0; i < 60; i++) {
      persistently(() -> cluster.control("a").settings());
    }
    handOn("a", "d");
    operator.swapDataDisks(List.of("b", "c", "d"));
    persistently(() -> cluster.control("b").revoke("abc"));

    handOn("d", "a");

    assertThat(persistently(() -> cluster.control("a").revocations()))
        .isEqualTo(new Revocations(Set.of("abc")));
  }

  @Test
  void andToOneWhoseDataDiskIsFromItsTimeAsAVoter() throws Exception {
    found(4, 3);
    cluster.stop("a");
    Path old = cluster.copy("a").resolve("data");
    cluster.up();
    handOn("a", "d");
    persistently(() -> cluster.control("b").revoke("abc"));
    cluster.stop("a");
    Folders.delete(cluster.parts("a").data());
    Files.move(old, cluster.parts("a").data());

    cluster.start("a");
    assertThat(votersKnownTo("a")).containsExactly("b", "c", "d");
    handOn("d", "a");

    assertThat(persistently(() -> cluster.control("a").revocations()))
        .isEqualTo(new Revocations(Set.of("abc")));
  }

  @Test
  void foundersThatLoseBothDisksRememberTheirSuccessors() throws Exception {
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
      assertFails(ErrorCode.NOT_ALLOWED, "the voters are d, e, f", () -> foundAtA(kind));
    }
    assertThat(foundAtA(FoundingKind.ANEW).roster().voters()).isEqualTo(FOUNDERS);
  }

  /** Not at any voter: until a has opened its log, that is d, whose cluster is founded. */
  private Founded foundAtA(FoundingKind kind) throws Exception {
    return persistently(() -> cluster.control("a").found(kind));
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

  @Test
  void andCompleteNoRunIfTheyAreFoundedThen() throws Exception {
    replaceAndWipeFounders();
    SUCCESSORS.forEach(cluster::stop);
    for (String founder : FOUNDERS) {
      Folders.delete(cluster.keyFolder(founder));
    }
    FOUNDERS.forEach(cluster::start);
    foundAtA(FoundingKind.FIRST);
    SUCCESSORS.forEach(cluster::start);

    assertThatThrownBy(() -> cluster.control("a").startRun("key", Duration.ofSeconds(3)))
        .isInstanceOf(NearjoinException.class);
    assertThat(persistently(() -> cluster.control("d").latestComplete())).isPresent();
  }

  @Test
  void norDoTheyDenyTheRealVotersRunsThen() throws Exception {
    replaceAndWipeFounders();
    SUCCESSORS.forEach(cluster::stop);
    for (String founder : FOUNDERS) {
      Folders.delete(cluster.keyFolder(founder));
    }
    FOUNDERS.forEach(cluster::start);
    foundAtA(FoundingKind.FIRST);
    assertFails(
        ErrorCode.NOT_READY, "waits for its witnesses", cluster.control("a")::latestComplete);
  }

  private Control awaitUnfounded(String voter) throws Exception {
    await(
        voter + " waits for an operator",
        () -> cluster.node(voter).problem().equals(Optional.of(RunLog.UNFOUNDED)));
    return cluster.control(voter);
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
}
