package nearjoin.cli;

import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.common.json.Json;
import nearjoin.config.NodeConfig;
import nearjoin.config.Timing;
import nearjoin.lab.local.LocalCluster;
import nearjoin.net.transport.Peers;
import nearjoin.net.transport.TlsTransport;
import nearjoin.net.transport.Traffic;
import nearjoin.server.api.Api;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.node.Node;
import nearjoin.server.node.context.NodeCalls;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that must not claim more than they could do without a node that is down. */
class AbsentNodeTest {
  private static final Timing QUICK = Timing.of(Duration.ofMillis(500), Duration.ofSeconds(3));

  @TempDir Path folder;

  @Test
  void aChangeOfWitnessesReachesEachOfficeOrNamesIt() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(folder)) {
      Node south = cluster.node(InProcessCluster.SOUTH);
      cluster.run("settings", "--witnesses", 0).succeeded();
      assertThat(south.peering().roster().get().witnesses()).isZero();
      south.close();

      Cli.Outcome outcome = cluster.run("settings", "--witnesses", 1);

      assertThat(outcome.exitCode()).isEqualTo(5);
      assertThat(outcome.err()).contains("earlier witnesses", InProcessCluster.SOUTH);
    }
  }

  @Test
  void anIdleOfficeHearsThatItsConnectionToTheVoterHasEnded() throws Exception {
    new InProcessCluster(folder).close();
    LocalCluster local = LocalCluster.open(folder);
    Peers peers = new Peers();
    Set<String> gone = ConcurrentHashMap.newKeySet();
    peers.onDisconnect(gone::add);
    NodeConfig north = NodeConfig.read(local.configFile(InProcessCluster.NORTH));
    peers.put(north.office(), north.listen());
    try (TlsTransport south =
        NodeConfig.read(local.configFile(InProcessCluster.SOUTH))
            .openTransport(peers, new Traffic())) {
      try (Node _ = Node.start(north)) {
        NodeCalls.NEWER_ROSTER.ask(south, north.office(), 0L, Duration.ofMinutes(1));
      }

      await("south hears of it", () -> gone.contains(north.office()));
    }
  }

  @Test
  void aBackupOfUncheckedRecordsMustBeAskedFor() throws Exception {
    new InProcessCluster(folder).close();
    Path file = LocalCluster.open(folder).configFile(InProcessCluster.SOUTH);
    ObjectNode quick = (ObjectNode) Json.MAPPER.readTree(file.toFile());
    Files.write(file, Json.bytes(quick.putPOJO("timeouts", QUICK)));
    NodeConfig config = NodeConfig.read(file);
    try (Node south = Node.start(config);
        ApiServer _ = Api.serve(south, config)) {
      assertThatThrownBy(south::requireReadable).hasMessageContaining("has not yet checked");

      Path backup = folder.resolve("backup");
      Cli.Outcome refused =
          Cli.run("backup", InProcessCluster.SOUTH, backup, "--patience=3s", "--cluster", folder);

      assertThat(refused.exitCode()).isNotZero();
      assertThat(refused.err()).contains("may lack acknowledged writes");
      assertThat(backup).doesNotExist();
      Cli.run("backup", InProcessCluster.SOUTH, backup, "--unchecked", "--cluster", folder)
          .succeeded();
    }
  }
}
