package nearjoin.server.node.voter;

import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import nearjoin.cluster.backup.BackupArchive;
import nearjoin.cluster.backup.BackupContents;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Settings;
import nearjoin.common.disk.Containment;
import nearjoin.common.disk.Folders;
import nearjoin.config.access.Credential;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Role;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.verdicts.store.HistoryDigest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only voter, a, loses changes of witnesses and revocations that its members remember. */
@SideBySide
class ForgottenRostersTest {
  private static final List<String> ALL = List.of("a", "b", "c", "d", "e");

  @TempDir Path folder;
  private TestCluster cluster;
  private Operator operator;

  @BeforeEach
  void start() throws Exception {
    cluster = new TestCluster(folder, ALL.size(), 1).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aLaterChangeDoesNotPassForALostOne() throws Exception {
    Path old = operator.snapshot("a");
    persistently(() -> cluster.control("a").changeSettings(it -> it.withWitnesses(0)));
    operator.awaitSettled("a", ALL);
    cluster.stop("e");
    goBack("a", old);
    cluster.acceptLoss("a");
    persistently(() -> cluster.control("a").revoke("abc"));

    cluster.up();

    assertThat(cluster.node("e").peering().roster().get().witnesses()).isNull();
    assertThat(cluster.parts("e").peers().isRevoked("abc")).isTrue();
  }

  @Test
  void itsOwnLaterWitnessesAreAsked() throws Exception {
    Path old = operator.snapshot("a");
    for (String witness : List.of("b", "c")) {
      cluster.control("a").putMember(new Member(witness, "localhost:1", "", false, false));
    }
    operator.awaitSettled("a", ALL);
    operator.save("a", 1);

    goBack("a", old);

    operator.awaitProblem("a", "before write 1");
  }

  @Test
  void itIsStillAskedAsAWitnessAfterItHasGivenWay() throws Exception {
    cluster.control("a").putMember(new Member("a", "localhost:1", "", true, false));
    Path old = operator.snapshot("e");
    operator.backUp("a");
    operator.save("e", 1);
    cluster.stop("e");
    cluster.putBack("e", old);

    operator.handOverFromBackup("a", "b");
    cluster.start("e");

    operator.awaitProblem("e", "before write 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revocationsOutlastARestore(boolean keepsMirror) throws Exception {
    String secret = HashedCredential.newSecret();
    Credential writer = new Credential("feed", Role.WRITER, "b");
    cluster
        .node("a")
        .credentials()
        .add(new HashedCredential(writer, HashedCredential.hash(secret)));
    operator.backUp("a");
    cluster.control("a").revoke("abc");
    cluster.node("a").credentials().revoke("feed");
    operator.awaitSettled("a", List.of("a", "b"));
    cluster.close();
    Folders.delete(keepsMirror ? cluster.parts("a").data() : cluster.folder("a"));
    cluster.start("a");

    // No witness is up to hold the founding.
    operator.awaitReadyOrUnfounded(List.of("a"));
    cluster.control("a").trustThisVoter();
    operator.restore("a");
    cluster.up();

    assertThat(persistently(cluster.node("a").credentials()::list)).isEmpty();
    assertThat(persistently(cluster.control("a")::revocations).entries()).contains("abc");
    assertThat(cluster.node("b").credentials().knownHolderOf(secret)).isEmpty();
  }

  @Test
  void aCheckDoesNotAnswerAsOfARunThatARestoreHasLost() throws Exception {
    List<byte[]> draft =
        List.of("{\"text\":\"lot1 road1 town1\"}".getBytes(StandardCharsets.UTF_8));
    cluster.control("a").putMember(new Member("a", "localhost:1", "", true, false));
    operator.save("c", 1);
    long kept = cluster.completeRun("a").run();
    operator.backUp("a");
    long lost = cluster.completeRun("a").run();
    assertThat(persistently(() -> cluster.node("e").check(draft)).run()).isEqualTo(lost);

    operator.emptyDataDisks(List.of("a"));
    operator.restore("a");
    operator.awaitSettled("a", ALL);

    assertThat(persistently(() -> cluster.node("e").check(draft)).run()).isEqualTo(kept);
  }

  @Test
  void idleOfficesAreSentTheRosterThatTheListOfOfficesMakes() throws Exception {
    operator.backUp("a");
    operator.emptyDataDisks(List.of("a"));
    operator.restoreUnconfirmed("a", false);
    operator.awaitSettled("a", ALL);

    cluster.confirmOffices("a");

    operator.awaitSettled("a", ALL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupContinuesAnEarlierOneAfterARestartButNotAfterALostSetting(boolean lost)
      throws Exception {
    cluster.completeRun("a");
    Path old = operator.snapshot("a");
    persistently(
        () -> cluster.control("a").changeSettings(it -> new Settings(it.match(), null, 9, 77)));
    operator.backUp("a");
    Path earlier = Files.move(operator.backupFile(), folder.resolve("earlier.zip"));
    goBack("a", lost ? old : operator.snapshot("a"));
    if (lost) {
      cluster.acceptLoss("a");
    }

    operator.backUp("a");

    Containment found =
        BackupContents.of(new BackupArchive(operator.backupFile()))
            .compareWith(earlier, HistoryDigest::new);
    assertThat(found == Containment.PROVEN).isEqualTo(!lost);
  }

  private void goBack(String node, Path disks) throws Exception {
    cluster.stop(node);
    cluster.putBack(node, disks);
    cluster.start(node);
  }
}
