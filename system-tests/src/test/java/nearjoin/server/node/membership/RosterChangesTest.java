package nearjoin.server.node.membership;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Random;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RosterChangesTest {
  @TempDir Path folder;

  @Test
  void aMemberOfALargeClusterLearnsChangesForFewerBytesThanTheRosterHas() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).up()) {
      Random random = new Random(1);
      for (int office = 0; office < 40; office++) {
        byte[] host = new byte[450];
        random.nextBytes(host);
        join(cluster, "far" + office, HexFormat.of().formatHex(host));
      }
      for (int move = 0; move < 40; move++) {
        join(cluster, "near", "host" + move);
      }
      revoke(cluster, "f0");
      long before = receivedByOffice(cluster);

      // A join is learnt from the witnesses, and a revocation from the leader.
      join(cluster, "new", "host");
      persistently(
          () -> {
            cluster.write("d", "1", 1);
            cluster.node("d").awaitReported();
            return null;
          });
      revoke(cluster, "f1");

      Roster roster = rosterOf(cluster, "d");
      assertThat(roster.members()).hasSize(46).isEqualTo(rosterOf(cluster, "a").members());
      assertThat(receivedByOffice(cluster) - before)
          .isLessThan(ControlCodec.encode(roster).length / 2);
    }
  }

  private static void join(TestCluster cluster, String office, String host) throws Exception {
    persistently(
        () -> {
          cluster
              .control("a")
              .putMember(new Member(office, "localhost:1", "http://" + host, false, false));
          return null;
        });
  }

  private static void revoke(TestCluster cluster, String serial) throws Exception {
    persistently(() -> cluster.control("a").revoke(serial));
    await("d knows", () -> rosterOf(cluster, "d").revoked().contains(serial));
  }

  private static Roster rosterOf(TestCluster cluster, String node) {
    return cluster.node(node).peering().roster().get();
  }

  private static long receivedByOffice(TestCluster cluster) {
    return cluster.network.traffic("d").total().received();
  }
}
