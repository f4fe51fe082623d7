package nearjoin.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import nearjoin.client.ClusterClient;
import nearjoin.client.Connection;
import nearjoin.client.Target;
import nearjoin.config.ClusterAccess;
import nearjoin.config.NodeConfig;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.node.Founder;
import nearjoin.server.node.Node;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds the API's two documents to what two real nodes do. */
class PublishedApiTest {
  private static final Pattern EXAMPLE = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

  @TempDir static Path folder;
  private static final List<Node> NODES = new ArrayList<>();
  private static final List<ApiServer> SERVERS = new ArrayList<>();

  private static NodeConfig config;

  @BeforeAll
  static void startNodes() throws Exception {
    LocalCluster cluster = LocalCluster.create(folder, LocalPlan.of(2));
    for (String office : cluster.offices()) {
      config = NodeConfig.read(cluster.configFile(office));
      NODES.add(Node.start(config));
      SERVERS.add(Api.serve(NODES.getLast(), config));
    }
    Founder.found(NODES.getFirst());
    for (Node node : NODES) {
      node.requireWritable();
    }
  }

  @AfterAll
  static void stopNodes() {
    SERVERS.forEach(ApiServer::close);
    NODES.forEach(Node::close);
  }

  @Test
  void theOpenApiDocumentHasExactlyTheRoutesTheirAccessAndTheirParameters() throws IOException {
    List<String> documented = new ArrayList<>();
    JsonNode document = document();
    for (var path : document.path("paths").properties()) {
      for (var operation : path.getValue().properties()) {
        String access = operation.getValue().path("x-access").asText();
        documented.add(
            operation.getKey().toUpperCase(Locale.ROOT)
                + " "
                + path.getKey()
                + " "
                + access
                + queryParameters(document, operation.getValue()));
      }
    }
    assertThat(Api.routes(NODES.getFirst(), config).routes())
        .extracting(
            route ->
                route.method() + " " + route.path() + " " + route.access() + route.parameters())
        .containsExactlyInAnyOrderElementsOf(documented);
  }

  /** Generated clients name their methods by these. */
  @Test
  void everyOperationHasAnIdOfItsOwn() throws IOException {
    assertThat(document().path("paths").valueStream().flatMap(JsonNode::valueStream))
        .allSatisfy(
            it ->
                assertThat(it.path("operationId").asText())
                    .as(it.path("summary").asText())
                    .matches("[a-z][A-Za-z]+"))
        .extracting(it -> it.path("operationId"))
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  @Test
  void everyReferenceInTheOpenApiDocumentLeadsSomewhere() throws IOException {
    JsonNode document = document();
    assertThat(document.findValuesAsText("$ref"))
        .isNotEmpty()
        .noneMatch(reference -> document.at(reference.substring(1)).isMissingNode());
  }

  /** The comments in the examples are parts of their output, in order. */
  @Test
  void theCurlExamplesPrintWhatTheManualSays() throws Exception {
    String script =
        EXAMPLE
            .matcher(Files.readString(Path.of("docs/scripting.md")))
            .results()
            .map(example -> example.group(1))
            .collect(Collectors.joining());
    ClusterAccess access = ClusterAccess.read(folder);
    ProcessBuilder shell = new ProcessBuilder("bash", "-euo", "pipefail", "-c", script);
    shell.environment().put("NORTH", access.offices().get("office-0000").toString());
    shell.environment().put("SOUTH", access.offices().get("office-0001").toString());
    shell.environment().put("SECRET", access.readToken());
    shell.environment().put("no_proxy", "*");
    Process process = shell.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output)
        .containsSubsequence(
            script
                .lines()
                .filter(line -> line.startsWith("# "))
                .map(line -> line.substring(2))
                .toList());
  }

  @Test
  void aNodeWritesNothingInTheNameOfAnotherOffice() throws Exception {
    try (ClusterClient client = ClusterClient.of(folder)) {
      Connection north = client.office("office-0000").connection();
      Target southern = Target.of("offices", "office-0001", "records", "7");
      assertThatThrownBy(() -> north.send("PUT", southern, Map.of("owner", "Ada")))
          .hasMessageContaining("This node is office-0000");
      assertThat(client.office("office-0000").get("7")).isEmpty();
    }
  }

  private static List<String> queryParameters(JsonNode document, JsonNode operation) {
    return operation
        .path("parameters")
        .valueStream()
        .map(it -> it.has("$ref") ? document.at(it.get("$ref").asText().substring(1)) : it)
        .filter(it -> it.path("in").asText().equals("query"))
        .map(it -> it.path("name").asText())
        .sorted()
        .toList();
  }

  private static JsonNode document() throws IOException {
    URI served = ClusterAccess.read(folder).offices().get("office-0000").resolve("/openapi.yaml");
    try (InputStream in = served.toURL().openStream()) {
      return new YAMLMapper().readTree(in);
    }
  }
}
