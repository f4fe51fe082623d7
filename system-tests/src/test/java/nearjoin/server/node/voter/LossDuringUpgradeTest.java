package nearjoin.server.node.voter;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.access.Credential;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Role;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.membership.KnownRoster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cluster version stays low until the last member, d, has started for the first time. */
@SideBySide
class LossDuringUpgradeTest {
  private static final List<String> EARLY = List.of("a", "b", "c");

  @TempDir Path folder;
  private TestCluster cluster;
  private Operator operator;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void anOnlyVoterKeepsNoRosterThatItsLogCannotTakeIn() throws Exception {
    startWithOneVoter();
    Path old = operator.snapshot("a");
    cluster.control("a").revoke("abc");
    goBack(old);

    assertThat(((KnownRoster) cluster.node("a").peering().roster()).former().isEmpty()).isTrue();
  }

  @Test
  void anUpgradeThatIsRepeatedDoesNotHideARevocationFromAfterTheFirst() throws Exception {
    startWithOneVoter();
    Path old = operator.snapshot("a");
    finishUpgrade();
    operator.awaitLogWitnesses("a", List.of("b", "c", "d"));
    cluster.stop("c");
    cluster.stop("d");
    cluster.doWithoutLogWitnesses("a");
    cluster.control("a").revoke("abc");
    cluster.stop("b");
    cluster.stop("a");
    cluster.putBack("a", old);
    List.of("a", "c").forEach(cluster::start);
    finishUpgrade();
    cluster.acceptLoss("a");
    cluster.control("a").revoke("def");

    cluster.start("b");

    await(
        "both hold",
        () -> cluster.control("a").revocations().entries().equals(Set.of("abc", "def")));
  }

  @Test
  void aRestoreRevivesNoCredentialThatWasRevokedBeforeTheUpgradeEnded() throws Exception {
    revokeAfterABackup();
    finishUpgrade();
    operator.emptyDataDisks(EARLY);

    operator.restore("a");

    assertThat(persistently(cluster.node("a").credentials()::list)).isEmpty();
  }

  @Test
  void norIfTheVotersAreLostBeforeItEnds() throws Exception {
    revokeAfterABackup();
    operator.emptyDataDisks(EARLY);
    cluster.start("d");

    operator.restore("a");

    assertThat(persistently(cluster.node("a").credentials()::list)).isEmpty();
  }

  @Test
  void thenAnAdminConfirmsThoseThatWereNot() throws Exception {
    revokeAfterABackup();
    operator.emptyDataDisks(EARLY);
    cluster.start("d");
    operator.restore("a");
    var credentials = cluster.node("a").credentials();
    assertThat(persistently(credentials::unconfirmed)).hasSize(1);
    assertThat(persistently(() -> cluster.node("b").credentials().confirmedHolderOf("secret")))
        .isEmpty();

    persistently(() -> credentials.confirm("feed"));

    assertThat(persistently(credentials::unconfirmed)).isEmpty();
    assertThat(persistently(() -> cluster.node("b").credentials().confirmedHolderOf("secret")))
        .isPresent();
  }

  @Test
  void aRetiredOfficeJoinsAgainOnlyOnceItHasEnded() throws Exception {
    start(new TestCluster(folder, 5, 3));
    cluster.start("e");
    operator.save("e", 1);
    RunLog log = cluster.node("a").runLog().orElseThrow();
    await("its write is logged", () -> log.read(it -> it.position("e")).isPresent());
    Member returning = log.read(it -> it.roster().member("e"));
    persistently(() -> cluster.control("a").retire("e"));

    assertFails(
        ErrorCode.UNSUPPORTED_VERSION,
        "once every node is upgraded",
        () -> cluster.control("a").putMember(returning));

    finishUpgrade();
    cluster.control("a").putMember(returning);
  }

  @Test
  void butKeepsOneThatOutlastedIt() throws Exception {
    start(new TestCluster(folder, 4, 3));
    HashedCredential kept =
        new HashedCredential(
            new Credential("feed", Role.WRITER, "b"), HashedCredential.hash("secret"));
    persistently(() -> cluster.node("a").credentials().add(kept));
    operator.backUp("a");
    finishUpgrade();
    operator.emptyDataDisks(EARLY);
    operator.restore("a");
    operator.awaitSettled("a", List.of("d"));

    assertThat(persistently(cluster.node("a").credentials()::list)).hasSize(1);
  }

  @Test
  void alsoIfABackupFromBeforeItWasRestoredFirst() throws Exception {
    start(new TestCluster(folder, 4, 3));
    operator.backUp("a");
    HashedCredential kept =
        new HashedCredential(
            new Credential("feed", Role.WRITER, "b"), HashedCredential.hash("secret"));
    persistently(() -> cluster.node("a").credentials().add(kept));
    Operator beforeUpgrade = new Operator(cluster, folder.resolve("before.zip"));
    beforeUpgrade.backUp("a");
    finishUpgrade();
    Operator afterUpgrade = new Operator(cluster, folder.resolve("after.zip"));
    afterUpgrade.backUp("a");
    operator.emptyDataDisks(EARLY);
    operator.restore("a");
    operator.awaitSettled("a", EARLY);

    for (Operator restorer : List.of(afterUpgrade, beforeUpgrade)) {
      restorer.emptyDataDisks(EARLY);
      restorer.restore("a");
      restorer.awaitSettled("a", EARLY);
      assertThat(persistently(cluster.node("a").credentials()::list)).hasSize(1);
    }
  }

  private void revokeAfterABackup() throws Exception {
    start(new TestCluster(folder, 4, 3));
    Credential writer = new Credential("feed", Role.WRITER, "b");
    persistently(
        () ->
            cluster
                .node("a")
                .credentials()
                .add(new HashedCredential(writer, HashedCredential.hash("secret"))));
    operator.backUp("a");
    persistently(() -> cluster.node("a").credentials().revoke("feed"));
  }

  /** An only voter opens no log without a folder, and then only this release could found it. */
  private void startWithOneVoter() throws Exception {
    TestCluster planned = new TestCluster(folder, 4, 1);
    Files.createDirectories(planned.folder("a").resolve("data/run-log"));
    start(planned);
  }

  private void start(TestCluster planned) throws Exception {
    cluster = planned.fromVersionOne();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    EARLY.forEach(cluster::start);
    operator.awaitReady(EARLY);
    RunLog log = cluster.node("a").runLog().orElseThrow();
    await(
        "all have checked in",
        () ->
            log.read(
                state -> EARLY.stream().allMatch(it -> state.members().release(it).isPresent())));
  }

  private void finishUpgrade() throws Exception {
    cluster.start("d");
    await("the version has risen", () -> cluster.node("a").peering().roster().get().epoch() > 0);
    operator.awaitSettled("a", List.of("a", "c", "d"));
  }

  private void goBack(Path disks) throws Exception {
    cluster.stop("a");
    cluster.putBack("a", disks);
    cluster.start("a");
    operator.awaitReady(List.of("a"));
  }
}
