package nearjoin.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import nearjoin.cluster.log.LogSizes;
import nearjoin.common.disk.Disk;
import nearjoin.common.json.Json;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.NodeConfig;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.lab.local.LocalCluster;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Peers;
import nearjoin.server.api.Api;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.node.Node;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.JoinFactory;
import nearjoin.server.node.context.NodeContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Today's nodes, on the files of a cluster that a release has left. */
abstract class StoredCluster {
  @TempDir Path folder;
  private final MemoryNetwork network = new MemoryNetwork(1);
  final List<Node> nodes = new ArrayList<>();
  final Map<String, ApiServer> servers = new HashMap<>();
  private final HttpClient client = HttpClient.newHttpClient();

  /** A voter that could not read an entry of its log never finishes closing. */
  @AfterEach
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stop() {
    client.close();
    servers.values().forEach(ApiServer::close);
    servers.keySet().forEach(network::down);
    nodes.parallelStream().forEach(Node::close);
  }

  void unpack(Path archive) throws Exception {
    Process tar =
        new ProcessBuilder("tar", "-xf", archive.toString(), "-C", folder.toString()).start();
    assertThat(tar.waitFor()).as(new String(tar.getErrorStream().readAllBytes(), UTF_8)).isZero();
  }

  /** In memory, as the logged ports may be another's by now, and before the next nightly run. */
  void start(NodeConfig config) throws IOException {
    Instant writtenAt = Instant.parse(read("written-at"));
    Tuning usual = Tuning.DEFAULT;
    Node node =
        new Node(
            new NodeContext(
                config.stamp().cluster(),
                BootstrapConfig.read(config.founding()),
                config.data(),
                config.mirror(),
                config.data(),
                network.join(config.office()),
                network.traffic(config.office()),
                new Peers(),
                Disk.REAL,
                TestCluster.TIMING,
                LogSizes.DEFAULT,
                InstantSource.offset(
                    InstantSource.system(), Duration.between(Instant.now(), writtenAt)),
                JoinFactory.of(
                    new Tuning(Duration.ofMillis(50), usual.recordsPerShard(), usual.hashBits()),
                    JoinFactory.USUAL_LINK,
                    1),
                config.hub()));
    nodes.add(node);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    servers.put(
        config.office(),
        new ApiServer(anyPort, null, Api.credentials(node, config), Api.routes(node, config)));
  }

  void stop(String office) {
    servers.remove(office).close();
    network.down(office);
    nodes.stream().filter(it -> it.office().equals(office)).forEach(Node::close);
    nodes.removeIf(it -> it.office().equals(office));
  }

  NodeConfig config(String office) throws IOException {
    return NodeConfig.read(LocalCluster.open(folder).configFile(office));
  }

  String get(String office, String path) throws Exception {
    return send(office, "admin", "GET", path, "");
  }

  String send(String office, String caller, String method, String path, String body)
      throws Exception {
    HttpResponse<String> response = call(office, caller, method, path, body);
    assertThat(response.statusCode()).as(path + ": " + response.body()).isEqualTo(200);
    return response.body();
  }

  /** Asks again while the voters have no leader, as any client would. */
  HttpResponse<String> call(String office, String caller, String method, String path, String body)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + servers.get(office).port() + path))
            .header("Authorization", "Bearer " + read(caller + ".token"))
            .method(method, BodyPublishers.ofString(body))
            .build();
    AtomicReference<HttpResponse<String>> last = new AtomicReference<>();
    TestCluster.await(
        path + " is answered",
        () -> {
          last.set(client.send(request, BodyHandlers.ofString()));
          return last.get().statusCode() != 503;
        });
    return last.get();
  }

  String read(String name) throws IOException {
    return Files.readString(folder.resolve(name)).strip();
  }

  void itAnswersAsTheReleaseDid() throws Exception {
    List<String> questions = Files.readAllLines(folder.resolve("questions"));
    assertThat(questions).isNotEmpty();
    for (int line = 1; line <= questions.size(); line++) {
      String question = questions.get(line - 1);
      String then = read("answers/" + line);
      String[] officeAndPath = question.split(" ", 2);
      String now = get(officeAndPath[0], officeAndPath[1]);
      if (question.endsWith("/v1/runs") && !then.contains("\"values\"")) {
        assertThat(Json.MAPPER.readTree(now).findParents("digest"))
            .as("how its complete runs read values, which audits and comparisons follow")
            .extracting(run -> run.path("values").asText())
            .containsOnly("as-written");
      }
      if (question.contains("format=jsonl") && then.lines().count() > 1) {
        List<ObjectNode> rowsThen = rows(then);
        Set<String> fields = new HashSet<>();
        rowsThen.forEach(row -> row.fieldNames().forEachRemaining(fields::add));
        List<ObjectNode> rowsNow = rows(now).stream().map(row -> row.retain(fields)).toList();
        assertThat(rowsNow).as(question).containsExactlyInAnyOrderElementsOf(rowsThen);
      } else if (then.lines().count() > 1) {
        assertThat(now.lines()).as(question).containsExactlyInAnyOrderElementsOf(lines(then));
      } else {
        assertHolds(question, Json.MAPPER.readTree(now), underAllRules(Json.MAPPER.readTree(then)));
      }
    }
  }

  /** Up to 0.6.0, a list of clusters counted a pair's verdict only under the rule that it named. */
  private static JsonNode underAllRules(JsonNode answer) {
    List<JsonNode> clusters = answer.findParents("judged_pairs");
    for (JsonNode own : clusters) {
      for (JsonNode other : clusters) {
        if (own.at("/first/id").equals(other.at("/first/id"))) {
          ObjectNode counts = own.withObjectProperty("judged_pairs");
          other
              .path("judged_pairs")
              .forEachEntry(
                  (finding, pairs) ->
                      counts.put(finding, Math.max(pairs.asInt(), counts.path(finding).asInt())));
        }
      }
    }
    return answer;
  }

  private static List<ObjectNode> rows(String jsonLines) throws IOException {
    return Json.MAPPER.readerFor(ObjectNode.class).<ObjectNode>readValues(jsonLines).readAll();
  }

  /** An answer may have gained fields since. */
  private static void assertHolds(String where, JsonNode now, JsonNode then) {
    if (then.isObject()) {
      then.forEachEntry((name, value) -> assertHolds(where + "." + name, now.path(name), value));
    } else if (then.isArray()) {
      assertThat(now.size()).as(where).isEqualTo(then.size());
      for (int i = 0; i < then.size(); i++) {
        assertHolds(where + "." + i, now.path(i), then.get(i));
      }
    } else {
      assertThat((Object) now).as(where).isEqualTo(then);
    }
  }

  void lose(Path disk) throws IOException {
    Files.move(disk, Files.createTempDirectory(folder, "lost").resolve("disk"));
  }

  static List<Path> archivesIn(String resource) throws IOException {
    try (Stream<Path> archives = Files.list(Path.of("system-tests/src/test/resources", resource))) {
      return archives.sorted().toList();
    }
  }

  static List<String> lines(String text) {
    return text.lines().toList();
  }
}
