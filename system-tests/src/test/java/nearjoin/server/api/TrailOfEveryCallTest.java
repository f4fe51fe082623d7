package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.json.Json;
import nearjoin.config.ClusterAccess;
import nearjoin.config.NodeConfig;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.node.Founder;
import nearjoin.server.node.Node;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Makes every call of the OpenAPI document in every role, and holds the trail to the answers. */
class TrailOfEveryCallTest {
  private static final String NORTH = "office-0000";
  private static final String SOUTH = "office-0001";
  private static final String WORD = "quillfeather";
  private static final String PAIR =
      "run=1&office_a=office-0000&id_a=7&office_b=office-0001&id_b=7";

  /** The query and body with which a call shows all that it can. Apostrophes stand for quotes. */
  private static final Map<String, List<String>> SAMPLES =
      Map.ofEntries(
          sample("POST /v1/offices/{office}/differences", "", "{'digests':{'7':'0'}}"),
          sample("POST /v1/trials", "", "{}"),
          sample("POST /v1/profile/accept", "", "{'office':'*'}"),
          sample("POST /v1/audits", "", "{}"),
          sample("GET /v1/partners", "office=office-0000&id=7", ""),
          sample("GET /v1/lookup", "id=7", ""),
          sample("POST /v1/search", "", "{'words':'" + WORD + "'}"),
          sample("GET /v1/comparison", PAIR, ""),
          sample("GET /v1/verdicts", PAIR, ""),
          sample("PUT /v1/verdicts", PAIR, "{'finding':'unsure','note':'private'}"),
          sample("GET /v1/findings", "office=office-0000", ""),
          sample("GET /v1/exports", "content=worklist&fields=owner", ""),
          sample("POST /v1/exports", "content=worklist&fields=owner", ""));

  /** No sample can name these: a load's digest is not known, and a ticket comes from an export. */
  private static final Set<String> NOT_FOUND =
      Set.of("GET /v1/offices/{office}/loads/{digest}", "GET /v1/exports/{ticket}");

  private final List<Node> nodes = new ArrayList<>();
  private final List<ApiServer> servers = new ArrayList<>();
  private final Map<String, String> secrets = new LinkedHashMap<>();
  private final HttpClient http = HttpClient.newHttpClient();
  private ClusterAccess access;
  private String entity;
  private Path file;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    LocalCluster cluster = LocalCluster.create(folder, LocalPlan.of(3));
    access = ClusterAccess.read(folder);
    for (String office : cluster.offices()) {
      NodeConfig config = NodeConfig.read(cluster.configFile(office));
      nodes.add(Node.start(config));
      servers.add(Api.serve(nodes.getLast(), config));
    }
    Founder.found(nodes.getFirst());
    for (Node node : nodes) {
      node.requireWritable();
    }
    file = NodeConfig.read(cluster.configFile(NORTH)).credentials();
    for (Credential credential :
        List.of(
            new Credential("monitor", Role.MONITOR, null),
            new Credential("writer", Role.WRITER, NORTH),
            new Credential("stranger", Role.WRITER, SOUTH),
            new Credential("clerk", Role.CLERK, SOUTH),
            Credential.of("limited", Role.AUDITOR, List.of("office-0002"), null),
            new Credential("auditor", Role.AUDITOR, null),
            new Credential("root", Role.ADMIN, null))) {
      secrets.put(credential.name(), CredentialFile.add(file, credential));
    }
    for (String office : List.of(NORTH, SOUTH)) {
      String put = "PUT /v1/offices/" + office + "/records/7";
      send(office, access.readToken(), put, "{'owner':'Ada " + WORD + "'}");
    }
    TestCluster.await("a run starts", () -> asRoot("POST /v1/runs").statusCode() / 100 == 2);
    TestCluster.await("it completes", () -> asRoot("GET /v1/summary").statusCode() == 200);
    entity = Json.MAPPER.readTree(asRoot("GET /v1/entities").body()).at("/items/0/entity").asText();
  }

  @AfterEach
  void stop() {
    http.close();
    servers.forEach(ApiServer::close);
    nodes.forEach(Node::close);
  }

  @Test
  void thePathAndQueryOfAWebhooksAddressStayOut() throws Exception {
    for (String rest : List.of("/private", "?token=private", "#private", "?a=private#b?private")) {
      send(
          NORTH,
          secrets.get("root"),
          "PUT /v1/webhook",
          "{'url':'https://127.0.0.1/hook%s','secret':''}".formatted(rest));
    }

    assertThat(asRoot("GET /v1/trail").body())
        .contains("\"https://127.0.0.1\"")
        .doesNotContain("private");
  }

  @Test
  void aWebhooksAddressIsInTheTrailUnlessItIsRefused() throws Exception {
    String body = "{'url':'https://%s127.0.0.1/in','secret':''}";
    send(NORTH, secrets.get("root"), "PUT /v1/webhook", body.formatted("ada:private@"));
    send(NORTH, secrets.get("root"), "PUT /v1/webhook", body.formatted(""));

    assertThat(asRoot("GET /v1/trail").body())
        .contains("\"https://127.0.0.1\"")
        .doesNotContain("private");
  }

  @Test
  void onlyDeclaredFieldsAreNotedAndNoSecretInPlaceOfItsHash() throws Exception {
    String root = secrets.get("root");
    send(NORTH, root, "POST /v1/erasures", "{'office':'nowhere','id':'7','owner':'private'}");
    send(NORTH, root, "PATCH /v1/settings", "{'keep_runs':9,'password':'private'}");
    send(NORTH, root, "DELETE /v1/webhook", "{'secret':'private'}");
    send(NORTH, root, "PUT /v1/credentials/ada", "{'role':'monitor','sha256':'private'}");
    send(NORTH, root, "POST /v1/credentials/ada/renewal", "{'sha256':'private'}");

    assertThat(asRoot("GET /v1/trail").body())
        .contains("nowhere", "\"keep_runs\":9", "\"role\":\"monitor\"")
        .doesNotContain("private");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/me/renewal", "/v1/exports?content=nothing"})
  void aRoleThatMayChangeNothingCannotFillTheRunLogWithRetries(String path) throws Exception {
    RunLog log = nodes.getFirst().runLog().orElseThrow();
    long before = log.applied();
    int calls = 200;

    for (int call = 0; call < calls; call++) {
      http.send(
          HttpRequest.newBuilder(access.offices().get(NORTH).resolve(path))
              .POST(BodyPublishers.noBody())
              .header("Authorization", "Bearer " + secrets.get("clerk"))
              .header("Idempotency-Key", "key-" + call)
              .header("Nearjoin-Attempt", "2")
              .build(),
          BodyHandlers.discarding());
    }

    assertThat(log.applied() - before).isLessThan(calls);
  }

  @Test
  void theWordsOfALookupUnderAnExpiredCredentialStayOut() throws Exception {
    String expired = CredentialFile.add(file, Credential.of("late", Role.AUDITOR, List.of(), 1L));

    assertThat(send(NORTH, expired, "GET /v1/lookup?id=" + WORD, "").statusCode()).isEqualTo(401);

    assertThat(asRoot("GET /v1/trail?by=late").body())
        .contains("GET /v1/lookup")
        .doesNotContain(WORD);
  }

  @Test
  void eachShownRecordChangeAndRefusalIsInTheTrail() throws Exception {
    Set<String> showing = new TreeSet<>();
    JsonNode document = new YAMLMapper().readTree(asRoot("GET /openapi.yaml").body());
    for (var path : document.path("paths").properties()) {
      for (var method : path.getValue().properties()) {
        String operation = method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey();
        for (String caller : secrets.keySet()) {
          if (check(operation, method.getValue().path("x-access").asText(), caller)) {
            showing.add(operation);
          }
        }
      }
    }
    assertThat(showing)
        .contains(
            "GET /v1/offices/{office}/records/{id}",
            "POST /v1/offices/{office}/differences",
            "GET /v1/offices/{office}/backup",
            "GET /v1/comparison",
            "GET /v1/exports",
            "POST /v1/exports",
            "POST /v1/trials");
    assertThat(asRoot("GET /v1/trail").body())
        .contains("GET /v1/voters/backup")
        .doesNotContain(WORD, "private");
  }

  @Test
  void aLinkHasNoHistorySoItsChangesAreInTheTrailWithoutTheNote() throws Exception {
    String link = " /v1/links?" + PAIR.replace("run=1&", "");
    for (String call : List.of("PUT" + link, "DELETE" + link)) {
      String body = call.startsWith("PUT") ? "{'note':'private'}" : "";
      assertThat(send(NORTH, secrets.get("auditor"), call, body).statusCode()).isEqualTo(200);
      assertThat(entries("by=auditor", call)).anyMatch(it -> it.path("status").asInt() == 200);
    }
    assertThat(asRoot("GET /v1/trail").body()).doesNotContain("private");
  }

  /** Returns whether the call showed the record. */
  private boolean check(String operation, String role, String caller) throws Exception {
    boolean reads = operation.startsWith("GET") || SAMPLES.containsKey(operation);
    // A write gets a body that it refuses, and names nothing that exists.
    List<String> sample = SAMPLES.getOrDefault(operation, List.of("", reads ? "" : "[]"));
    String call = filledIn(operation, reads) + (sample.get(0).isEmpty() ? "" : "?" + sample.get(0));
    HttpResponse<String> answer;
    do {
      answer = send(NORTH, secrets.get(caller), call, sample.get(1));
    } while (answer.statusCode() == 202);
    int status = answer.statusCode();
    if (operation.equals("POST /v1/exports") && status == 200) {
      answer = asRoot("GET " + Json.MAPPER.readTree(answer.body()).path("url").asText());
    }

    String what = caller + ": " + call + " gave " + status;
    if (reads && caller.equals("root") && !NOT_FOUND.contains(operation)) {
      assertThat(status).as(what + ", so it needs a sample").isLessThan(400);
    }
    boolean changes = role.equals("ADMIN") && !operation.startsWith("GET");
    if (changes || (status == 403 && !role.equals("PUBLIC"))) {
      assertThat(entries("by=" + caller, call))
          .as(what)
          .anyMatch(entry -> entry.path("status").asInt() == status);
    }
    boolean shows =
        answer.body().contains(WORD) || (status == 200 && call.endsWith(NORTH + "/backup"));
    if (shows && !operation.equals("GET /v1/voters/backup")) {
      assertThat(entries("by=" + caller + "&id=7&office=" + NORTH, call)).as(what).isNotEmpty();
    }
    return shows;
  }

  private String filledIn(String operation, boolean real) {
    return operation
        .replace("{entity}", entity)
        .replace("/offices/{office}", "/offices/" + NORTH)
        .replace("{file}", "app.js")
        .replace("{id}", real ? "7" : "8")
        .replaceAll("\\{(run|cluster)}", real ? "1" : "99")
        .replaceAll("\\{\\w+}", "nobody");
  }

  private List<JsonNode> entries(String filters, String call) throws Exception {
    List<JsonNode> entries =
        Json.MAPPER
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(asRoot("GET /v1/trail?" + filters).body())
            .readAll();
    return entries.stream().filter(entry -> entry.path("call").asText().equals(call)).toList();
  }

  private HttpResponse<String> asRoot(String call) throws Exception {
    return send(NORTH, secrets.get("root"), call, "");
  }

  private HttpResponse<String> send(String node, String secret, String call, String body)
      throws Exception {
    String[] parts = call.split(" ", 2);
    URI uri = access.offices().get(node).resolve(parts[1]);
    return http.send(
        HttpRequest.newBuilder(uri)
            .method(parts[0], BodyPublishers.ofString(body.replace('\'', '"')))
            .header("Authorization", "Bearer " + secret)
            .header("Idempotency-Key", Integer.toString(call.hashCode()))
            .build(),
        BodyHandlers.ofString());
  }

  private static Map.Entry<String, List<String>> sample(String call, String query, String body) {
    return Map.entry(call, List.of(query, body));
  }
}
