package nearjoin.server.node.voter;

import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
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

/** What a member's former roster may revoke, and what it may not. */
@SideBySide
class RecalledRevocationsTest {
  @TempDir Path folder;
  private TestCluster cluster;
  private Operator operator;

  @BeforeEach
  void addACredential() throws Exception {
    cluster = new TestCluster(folder, 2, 1).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    add("first");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aLateMemberDoesNotRevokeACredentialThatWasAddedAgain() throws Exception {
    persistently(() -> cluster.node("a").credentials().revoke("feed"));
    operator.awaitSettled("a", List.of("b"));
    cluster.close();
    cluster.wipe("a");
    cluster.start("a");
    cluster.found(FoundingKind.ANEW);
    add("second");

    cluster.start("b");
    operator.awaitSettled("a", List.of("b"));

    assertThat(persistently(cluster.node("a").credentials()::list)).hasSize(1);
  }

  @Test
  void norDoesARosterOfItsOwnMaking() throws Exception {
    handInAnotherClustersRoster();

    assertThat(persistently(cluster.node("a").credentials()::list)).hasSize(1);
  }

  private void handInAnotherClustersRoster() throws Exception {
    try (TestCluster other = new TestCluster(folder.resolve("other"), 2, 1).up()) {
      persistently(() -> other.node("a").credentials().add(feed("first")));
      persistently(() -> other.node("a").credentials().revoke("feed"));
      Roster made = other.node("a").runLog().orElseThrow().read(LogState::roster);
      cluster
          .node("a")
          .runLog()
          .orElseThrow()
          .submit(new Entry.RecallRoster("b", made, Map.of(), 1, 0));
    }
  }

  private void add(String secret) throws Exception {
    persistently(() -> cluster.node("a").credentials().add(feed(secret)));
  }

  private static HashedCredential feed(String secret) {
    return new HashedCredential(
        new Credential("feed", Role.WRITER, "b"), HashedCredential.hash(secret));
  }
}
