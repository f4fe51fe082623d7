package nearjoin.server.node.voter;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.Protocol;
import nearjoin.config.access.Credential;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Role;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The voters' disks go back to before the upgrade, which ended when the hub first started. */
@SideBySide
class BackBeforeUpgradeTest {
  private static final List<String> VOTERS = List.of("a", "b", "c");
  private static final List<String> OFFICES = List.of("a", "b", "c", "d");
  private static final String HUB = "hub-0";

  @TempDir Path folder;
  private final Map<String, Path> old = new TreeMap<>();
  private TestCluster cluster;
  private Operator operator;

  @BeforeEach
  void upgradeAfterSnapshots() throws Exception {
    cluster =
        new TestCluster(folder, 4, 3).under(Protocol.SIGNATURES).withHubs(1, 0).fromVersionOne();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    OFFICES.forEach(cluster::start);
    operator.awaitReady(OFFICES);
    HashedCredential feed =
        new HashedCredential(
            new Credential("feed", Role.WRITER, "d"), HashedCredential.hash("secret"));
    persistently(() -> cluster.node("a").credentials().add(feed));
    VOTERS.forEach(cluster::stop);
    for (String voter : VOTERS) {
      old.put(voter, cluster.copy(voter));
    }
    VOTERS.forEach(cluster::start);
    cluster.start(HUB);
    operator.awaitReady(VOTERS);
    await("the version has risen", () -> log().read(it -> it.roster().epoch() > 0));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aRevokedCredentialStaysSoWhileAHubIsAway() throws Exception {
    persistently(() -> cluster.node("a").credentials().revoke("feed"));
    operator.awaitSettled("a", List.of("d"));
    cluster.stop(HUB);

    goBack();

    await("it is revoked again", () -> log().read(it -> it.credentials().all()).isEmpty());
  }

  @Test
  void noLatestRunIsNamedOnceAMemberHasShownTheLoss() throws Exception {
    cluster.completeRun("a");

    goBack();

    await("the loss shows", () -> cluster.asksForOffices("a"));
    assertFails(ErrorCode.NOT_READY, "trust this voter", cluster.control("a")::latestComplete);
  }

  @Test
  void norBeforeThat() throws Exception {
    cluster.completeRun("a");
    List.of("d", HUB).forEach(cluster::stop);

    goBack();

    operator.awaitReady(VOTERS);
    for (String voter : VOTERS) {
      assertFails(ErrorCode.NOT_READY, "trust this voter", cluster.control(voter)::latestComplete);
    }
    cluster.start(HUB);
    await("status says why", () -> cluster.control("a").status().toString().contains("gone back"));
  }

  @Test
  void anUpgradeAloneRaisesNoDoubt() throws Exception {
    operator.awaitSettled("a", OFFICES);
    cluster.stop("d");

    assertThat(persistently(cluster.control("a")::latestComplete)).isEmpty();
  }

  private void goBack() throws Exception {
    VOTERS.forEach(cluster::stop);
    for (String voter : VOTERS) {
      cluster.putBack(voter, old.get(voter));
    }
    VOTERS.forEach(cluster::start);
    await("a has caught up", () -> cluster.node("a").runLog().isPresent());
  }

  private RunLog log() {
    return cluster.node("a").runLog().orElseThrow();
  }
}
