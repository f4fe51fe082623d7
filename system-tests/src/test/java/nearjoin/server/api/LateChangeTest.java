package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import nearjoin.common.json.Json;
import nearjoin.config.ClusterAccess;
import nearjoin.config.NodeConfig;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.node.Founder;
import nearjoin.server.node.Node;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A first attempt reaches one voter after its retry at another, and after a later change. */
class LateChangeTest {
  private static final String NORTH = "office-0000";
  private static final String SOUTH = "office-0001";
  private static final String VERDICT =
      "/v1/verdicts?run=1&office_a=office-0000&id_a=7&office_b=office-0001&id_b=7";

  private static final List<Node> NODES = new ArrayList<>();
  private static final List<ApiServer> SERVERS = new ArrayList<>();
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static ClusterAccess access;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    LocalCluster cluster = LocalCluster.create(folder, LocalPlan.of(3).plainWrites(true));
    access = ClusterAccess.read(folder);
    for (String office : cluster.offices()) {
      NodeConfig config = NodeConfig.read(cluster.configFile(office));
      NODES.add(Node.start(config));
      SERVERS.add(Api.serve(NODES.getLast(), config));
    }
    Founder.found(NODES.getFirst());
    for (String office : List.of(NORTH, SOUTH)) {
      acknowledged(office, "PUT /v1/offices/" + office + "/records/7", "{'owner':'Ada Byron'}");
    }
    acknowledged(NORTH, "POST /v1/runs", "");
    TestCluster.await(
        "it completes", () -> send(NORTH, "GET /v1/summary", "", "", 1).statusCode() == 200);
  }

  @AfterAll
  static void stop() {
    HTTP.close();
    SERVERS.forEach(ApiServer::close);
    NODES.forEach(Node::close);
  }

  @Test
  void itUndoesNoSetting() throws Exception {
    late("PATCH /v1/settings", "{'keep_runs':9}", "PATCH /v1/settings", "{'keep_runs':8}");

    assertThat(acknowledged(NORTH, "GET /v1/settings", "")).contains("\"keep_runs\":8");
  }

  @Test
  void itUndoesNoRevocation() throws Exception {
    String admin = "{'role':'admin','sha256':'" + "ab".repeat(32) + "'}";
    late("PUT /v1/credentials/temp", admin, "DELETE /v1/credentials/temp", "");

    assertThat(acknowledged(NORTH, "GET /v1/credentials", "")).doesNotContain("temp");
  }

  @Test
  void itUndoesNoVerdictEvenIfItsRetryFoundNothingToDo() throws Exception {
    acknowledged(NORTH, "PUT " + VERDICT, "{'finding':'distinct'}");
    late("PUT " + VERDICT, "{'finding':'distinct'}", "PUT " + VERDICT, "{'finding':'duplicate'}");

    String shown = acknowledged(NORTH, "GET " + VERDICT, "");
    assertThat(Json.MAPPER.readTree(shown).at("/verdict/finding").asText()).isEqualTo("duplicate");
  }

  @Test
  void itErasesNoNewerRecordEvenWithoutAnAttemptNumber() throws Exception {
    for (int retry : List.of(1, 2)) {
      String record = "/v1/offices/" + NORTH + "/records/e" + retry;
      String erasure = "{'office':'" + NORTH + "','id':'e" + retry + "'}";
      acknowledged(NORTH, "PUT " + record, "{'owner':'to be erased'}");
      TestCluster.await(
          "it is erased",
          () -> send(NORTH, "POST /v1/erasures", erasure, "e", retry).statusCode() == 200);
      acknowledged(NORTH, "PUT " + record, "{'owner':'corrected'}");

      assertThat(send(SOUTH, "POST /v1/erasures", erasure, "e", 1).statusCode()).isNotEqualTo(200);
      assertThat(acknowledged(NORTH, "GET " + record, "")).contains("corrected");
    }
  }

  private static void late(String call, String body, String laterCall, String laterBody)
      throws Exception {
    String key = UUID.randomUUID().toString();
    TestCluster.await("the retry", () -> send(NORTH, call, body, key, 2).statusCode() == 200);
    acknowledged(NORTH, laterCall, laterBody);
    assertThat(send(SOUTH, call, body, key, 1).statusCode()).isEqualTo(503);
  }

  private static String acknowledged(String office, String call, String body) throws Exception {
    List<HttpResponse<String>> answers = new ArrayList<>();
    TestCluster.await(
        call,
        () -> answers.add(send(office, call, body, "", 1)) && answers.getLast().statusCode() < 300);
    return answers.getLast().body();
  }

  private static HttpResponse<String> send(
      String office, String call, String body, String key, int attempt) throws Exception {
    String[] parts = call.split(" ", 2);
    return HTTP.send(
        HttpRequest.newBuilder(access.offices().get(office).resolve(parts[1]))
            .header("Authorization", "Bearer " + access.readToken())
            .header("Idempotency-Key", key.isEmpty() ? UUID.randomUUID().toString() : key)
            .header("Nearjoin-Attempt", Integer.toString(attempt))
            .method(parts[0], HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
