package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.TIMING;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Release;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.context.NodeCalls;
import org.junit.jupiter.api.Test;

/**
 * The later release is played by hand: it has a higher version, and a field more in each message.
 */
class MixedReleasesTest extends VoterCluster {
  private static final int LATER = Release.THIS.version() + 1;
  private static final Route SUBMIT = new Route(6, "run-log");

  @Test
  void nightsGoOnAndTheVersionWaitsForTheLastNode() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5, 3).up()) {
      Transport upgraded = cluster.parts("d").transport();
      checkInAsLater(upgraded);
      String leader = cluster.leader();
      Map<String, Object> entry =
          Map.of("entry", "Revoke", "serial", "abc", "reason", "a new field");
      byte[] bytes = ControlCodec.encode(entry);
      persistently(
          () ->
              cluster
                  .parts(leader)
                  .transport()
                  .call(cluster.leader(), SUBMIT, bytes, TIMING.patience()));

      assertThat(addPairAndRun(cluster, 1).facts().pairs()).isEqualTo(1);
      assertThat(cluster.parts("e").peers().isRevoked("abc")).isTrue();
      awaitThisVersion(cluster);
      assertThat(cluster.control("a").status().nodes())
          .allMatch(node -> Release.THIS.name().equals(node.release()));
    }
  }

  @Test
  void aNodeThatIsPutBackOnceAllWereUpgradedTakesNoPart() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).up()) {
      for (String office : List.of("a", "b")) {
        checkInAsLater(cluster.parts(office).transport());
      }
      awaitThisVersion(cluster);
      checkInAsLater(cluster.parts("c").transport());

      awaitProblem(cluster, "a", "every node has had a later one");
      assertThat(setAside(cluster, "a")).isEmpty();
    }
  }

  /** A node's own roster trails the run log. */
  private static void awaitThisVersion(TestCluster cluster) throws Exception {
    TestCluster.await(
        "the version has risen",
        () -> cluster.control("a").status().clusterVersion() > Release.FIRST_VERSION);
    assertThat(cluster.control("a").status().clusterVersion()).isEqualTo(Release.THIS.version());
  }

  private static void checkInAsLater(Transport office) throws Exception {
    Map<String, Object> release = Map.of("name", "later", "version", LATER, "built", "tomorrow");
    byte[] hello = ControlCodec.encode(Map.of("rosterVersion", 0, "release", release, "more", 1));
    persistently(() -> office.call("a", NodeCalls.CHECK_IN.route(), hello, TIMING.patience()));
  }
}
