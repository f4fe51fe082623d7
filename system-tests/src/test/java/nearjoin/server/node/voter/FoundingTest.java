package nearjoin.server.node.voter;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Settings;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.access.Credential;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Role;
import nearjoin.server.node.Control;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run log begins at an operator's word, with an id and at this release's cluster version. */
@SideBySide
class FoundingTest {
  @TempDir Path folder;
  private TestCluster cluster;
  private Operator operator;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aFounderThatHasNotEnrolledHoldsNoVersionBack() throws Exception {
    cluster = new TestCluster(folder, 3, 1);
    cluster.start("a");
    cluster.start("b");

    await("b is ready", cluster.node("b")::isReady);

    assertThat(cluster.node("b").peering().roster().get().clusterVersion())
        .isEqualTo(Release.THIS.version());
  }

  @Test
  void anEarlierLogGetsItsIdOnceEveryMemberIsUpgraded() throws Exception {
    cluster = new TestCluster(folder, 4, 3).fromVersionOne();
    List.of("a", "b", "c").forEach(cluster::start);
    await("a is ready", cluster.node("a")::isReady);
    assertThat(cluster.found(FoundingKind.FIRST).id()).isEmpty();

    cluster.up();

    await("it has an id", () -> cluster.found(FoundingKind.FIRST).id().isPresent());
  }

  @Test
  void aRepeatChangesNothing() throws Exception {
    up(3, 3);
    Founded first = cluster.found(FoundingKind.FIRST);

    for (FoundingKind kind : FoundingKind.values()) {
      assertThat(cluster.found(kind)).isEqualTo(new Founded(first.id(), false, first.roster()));
    }
    assertThat(first.id()).isPresent();
    assertThat(cluster.completeRun("a").run()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void emptiedVotersWaitAndAreFoundedOnlyAnew(int count) throws Exception {
    List<String> voters = up(4, count);
    OptionalLong first = cluster.found(FoundingKind.FIRST).id();
    operator.emptyDataDisks(voters);

    assertFails(ErrorCode.NOT_ALLOWED, "founded before", () -> cluster.found(FoundingKind.FIRST));
    assertFails(ErrorCode.NOT_READY, "voter restore", () -> cluster.control("d").latestComplete());

    Founded second = cluster.found(FoundingKind.ANEW);
    assertThat(second.justNow()).isTrue();
    assertThat(second.id()).isPresent().isNotEqualTo(first);
  }

  @Test
  void twoEmptyVotersAreNotFoundedWithoutTheThirdEvenIfTrusted() throws Exception {
    up(3, 3);
    cluster.completeRun("a");
    cluster.close();
    for (String voter : List.of("a", "b")) {
      cluster.wipe(voter);
      cluster.start(voter);
      await(voter + " has opened its log", () -> cluster.node(voter).runLog().isPresent());
      cluster.control(voter).trustThisVoter();
    }

    assertFails(
        ErrorCode.NOT_READY,
        "has not heard from c",
        () -> cluster.control("a").found(FoundingKind.ANEW));
  }

  @Test
  void aRestoreIsANewFoundingBeforeWhoseEndNoRunBeginsOrIsDenied() throws Exception {
    List<String> voters = up(3, 3);
    cluster.completeRun("a");
    OptionalLong first = cluster.found(FoundingKind.FIRST).id();
    operator.backUp("a");
    operator.emptyDataDisks(voters);

    OptionalLong second = cluster.found(FoundingKind.RESTORE).id();
    assertFails(
        ErrorCode.NOT_READY, "has not ended", () -> cluster.control("a").startRun("k", null));
    assertFails(ErrorCode.NOT_READY, "has not ended", () -> cluster.control("a").latestComplete());
    operator.restore("b");

    assertThat(persistently(() -> cluster.control("c").latestComplete())).isPresent();
    assertThat(cluster.found(FoundingKind.FIRST).id()).isEqualTo(second).isNotEqualTo(first);
  }

  @Test
  void nothingThatTheBackupWouldUndoIsDoneOrDeniedBeforeTheRestoreEnds() throws Exception {
    up(2, 1);
    cluster.write("b", "deed", 1);
    cluster.completeRun("a");
    HashedCredential feed =
        new HashedCredential(new Credential("feed", Role.WRITER, "b"), HashedCredential.hash("s"));
    cluster.node("a").credentials().add(feed);
    operator.backUp("a");
    operator.emptyDataDisks(List.of("a"));
    cluster.found(FoundingKind.RESTORE);
    Control a = cluster.control("a");

    assertAwaitsRestore(() -> a.watchRun(1, Duration.ZERO));
    assertAwaitsRestore(() -> a.runs(10));
    assertAwaitsRestore(a::backUpVoters);
    assertAwaitsRestore(() -> a.eraser().erase("b", "deed", "ada"));
    assertAwaitsRestore(() -> cluster.node("a").credentials().revoke("feed"));
    assertAwaitsRestore(() -> cluster.node("b").credentials().confirmedHolderOf("s"));
    Entry change = new Entry.ChangeSettings(null, Settings.DEFAULT, 0);
    assertAwaitsRestore(() -> cluster.node("a").runLog().orElseThrow().submit(change));

    assertThat(cluster.node("b").store().get("deed")).isPresent();
    assertThat(cluster.node("b").credentials().all()).containsExactly(feed);
  }

  private static void assertAwaitsRestore(ThrowingCallable call) {
    assertFails(ErrorCode.NOT_READY, "has not ended", call);
  }

  @Test
  void aRestoreThatCannotEndIsGivenUp() throws Exception {
    List<String> voters = up(2, 1);
    operator.emptyDataDisks(voters);
    cluster.found(FoundingKind.RESTORE);

    cluster.found(FoundingKind.ANEW);

    assertThat(cluster.completeRun("a").run()).isEqualTo(1);
  }

  private List<String> up(int offices, int voters) throws Exception {
    cluster = new TestCluster(folder, offices, voters).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    return operator.voters("a");
  }
}
