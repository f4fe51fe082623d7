package nearjoin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import nearjoin.client.ClusterClient;
import nearjoin.client.Patience;
import nearjoin.client.Target;
import nearjoin.config.ClusterAccess;
import nearjoin.config.NodeConfig;
import nearjoin.config.Timing;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import nearjoin.server.api.Api;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.node.Node;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One voter of three and one office are up. By themselves they would wait 72 seconds for a leader,
 * which is longer than a command bears a silent node.
 */
class NoQuorumTest {
  private static final Timing SLOW = Timing.of(Duration.ofSeconds(12), Duration.ofSeconds(30));
  private static final String VOTER = "office-0000";
  private static final String OFFICE = "office-0003";
  private static final List<Node> NODES = new ArrayList<>();
  private static final List<ApiServer> SERVERS = new ArrayList<>();

  private static ClusterAccess access;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    LocalCluster cluster = LocalCluster.create(folder, LocalPlan.of(4).voters(3).timeouts(SLOW));
    access = ClusterAccess.read(folder);
    for (String office : List.of(VOTER, OFFICE)) {
      NodeConfig config = NodeConfig.read(cluster.configFile(office));
      NODES.add(Node.start(config));
      SERVERS.add(Api.serve(NODES.getLast(), config));
    }
    TestCluster.await("the log is open", () -> NODES.getFirst().runLog().isPresent());
  }

  @AfterAll
  static void stop() {
    SERVERS.forEach(ApiServer::close);
    NODES.forEach(Node::close);
  }

  @ParameterizedTest
  @CsvSource({
    VOTER + ", pairs",
    VOTER + ", run",
    VOTER + ", office list",
    OFFICE + ", runs",
    OFFICE + ", run",
    OFFICE + ", settings",
    OFFICE + ", office list"
  })
  void aCommandEndsWithTheReason(String node, String command) {
    List<String> words = new ArrayList<>(List.of(command.split(" ", -1)));
    words.add("--url=" + access.nodes().get(node));
    words.add("--credential-file=" + access.tokenFile());
    words.add("--patience=1s");

    Cli.Outcome outcome = Cli.run(words.toArray());

    assertThat(outcome.exitCode()).isEqualTo(5);
    assertThat(outcome.err()).contains(VOTER + " has no quorum");
  }

  @Test
  void theStatusOfAClusterThatIsNotFoundedSpeaksOfNoUpgrade() {
    Cli.Outcome status =
        Cli.run(
            "status", "--url", access.nodes().get(VOTER), "--credential-file", access.tokenFile());

    assertThat(status.succeeded().out())
        .contains("until the voters have a leader")
        .doesNotContain("upgrade");
  }

  @Test
  void anOfficeIsFoundThroughAVoter() throws Exception {
    List<URI> voters = List.of(access.nodes().get(VOTER));
    Patience brief = new Patience(Duration.ofSeconds(60), Duration.ofSeconds(1), _ -> {});
    try (ClusterClient client =
        new ClusterClient(Map.of(), voters, access.readToken(), null, brief)) {
      assertThat(client.office(OFFICE).connection().get(Target.of("node")).path("office").asText())
          .isEqualTo(OFFICE);
    }
  }
}
