package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.api.admin.CredentialEndpoints;
import nearjoin.server.api.admin.MemberEndpoints;
import nearjoin.server.api.admin.MetricsEndpoints;
import nearjoin.server.api.admin.NodeEndpoints;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.api.http.Router;
import nearjoin.server.api.records.CheckEndpoint;
import nearjoin.server.api.results.RunEndpoints;
import nearjoin.server.api.results.SettingsEndpoints;
import nearjoin.server.api.results.SuggestionEndpoint;
import nearjoin.server.api.results.TrialEndpoint;
import nearjoin.server.node.Node;
import nearjoin.server.node.TestCluster;
import nearjoin.server.trail.TrailEntry;

/**
 * Four real nodes, of which the voter {@code a} serves its results to the auditor Ada. They hold a
 * cluster of three deeds, a pair of owners whose text is hostile, and a record with no partner.
 */
public final class AuditedCluster implements AutoCloseable {
  public static final String HOSTILE_ID = "=1+1,\"<b>&#/é";
  public static final String HOSTILE_TEXT = "<img src=x onerror=\"document.title='owned'\">";
  public static final String DEED = "Renée O'Brien sells lot 14-B on Mill Road for 1,250.00 to ";

  public final TestCluster nodes;
  public final String secret;
  public final String writerSecret;
  public final String url;
  public final Path credentials;
  public final List<TrailEntry> trail = new CopyOnWriteArrayList<>();
  private final HttpClient http = HttpClient.newHttpClient();
  private final ApiServer server;

  public AuditedCluster(Path folder) throws Exception {
    this(folder, true);
  }

  public AuditedCluster(Path folder, boolean withFirstRun) throws Exception {
    nodes = new TestCluster(folder.resolve("nodes"), 4, 1).up();
    credentials = folder.resolve("credentials.json");
    secret = add(new Credential("ada", Role.AUDITOR, null));
    writerSecret = add(new Credential("feed", Role.WRITER, "a"));
    Node voter = nodes.node("a");
    Router router = new Router(trail::add);
    new RunEndpoints(voter.control()).addTo(router);
    new CredentialEndpoints(voter.credentials()).addTo(router);
    new SettingsEndpoints(voter.control()).addTo(router);
    new MemberEndpoints(voter.office(), voter.control(), voter::trust).addTo(router);
    new TrialEndpoint(voter).addTo(router);
    new SuggestionEndpoint(voter).addTo(router);
    new MetricsEndpoints(voter).addTo(router);
    new NodeEndpoints(voter).addTo(router);
    new CheckEndpoint(voter.office(), voter::check, voter::store, voter.sources()).addTo(router);
    Api.addReview(router, voter, new CredentialFile(credentials));
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = new ApiServer(anyPort, null, new CredentialFile(credentials), router);
    url = "http://127.0.0.1:" + server.port();

    put("a", "d1", "deed", DEED + "Meier");
    put("b", "d2", "deed", DEED.toUpperCase(Locale.ROOT) + "Meyer");
    put("c", "d3", "deed", DEED + "Meier");
    put("a", HOSTILE_ID, "owner", HOSTILE_TEXT);
    put("d", "007", "owner", HOSTILE_TEXT);
    put("d", "alone", "parcel", "Nothing is like this");
    if (withFirstRun) {
      nodes.completeRun("a");
    }
  }

  public String add(Credential credential) throws IOException {
    return CredentialFile.add(credentials, credential);
  }

  /** Sends a call such as {@code GET clusters?limit=1}. */
  public HttpResponse<String> send(String asSecret, String call, String body) throws Exception {
    String[] parts = call.split(" ", 2);
    return http.send(
        HttpRequest.newBuilder(
                URI.create(url + (parts[1].startsWith("/") ? "" : "/v1/") + parts[1]))
            .method(parts[0], BodyPublishers.ofString(body.replace('\'', '"')))
            .header("Authorization", "Bearer " + asSecret)
            .build(),
        BodyHandlers.ofString());
  }

  /** The answer to a call that must succeed. In the body, apostrophes stand for quotes. */
  public JsonNode call(String asSecret, String call, String body) throws Exception {
    HttpResponse<String> answer = send(asSecret, call, body);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return Json.MAPPER.readTree(answer.body());
  }

  public JsonNode get(String resource) throws Exception {
    return call(secret, "GET " + resource, "");
  }

  public void assertRefused(String asSecret, String call, String body, int status, String cause)
      throws Exception {
    HttpResponse<String> answer = send(asSecret, call, body);
    assertThat(answer.body()).contains(cause);
    assertThat(answer.statusCode()).isEqualTo(status);
  }

  /** Follows the link, as a browser does. */
  public HttpResponse<String> export(String query) throws Exception {
    return send(
        "nobody", "GET " + call(secret, "POST exports?" + query, "").path("url").asText(), "");
  }

  /** Starts a run that waits for an office, and returns it once it has verified so many pairs. */
  public long awaitInterimWithout(String office, long pairs) throws Exception {
    nodes.stop(office);
    long run = nodes.startRun("a", Duration.ofMinutes(5));
    TestCluster.await(
        "an interim result", () -> get("interim").at("/interim/pairs").asLong() == pairs);
    return run;
  }

  /** Adds pairs of a and b, with the ids {@code p0} and so on, which score 0.9. */
  public void putPairs(int count) throws InterruptedException {
    for (int pair = 0; pair < count; pair++) {
      String words =
          IntStream.range(0, 8)
              .mapToObj(word -> "w" + word + "x")
              .collect(Collectors.joining(pair + " ", "", pair + " "));
      put("a", "p" + pair, "parcel", words);
      put("b", "p" + pair, "parcel", words + "more");
    }
  }

  public void put(String office, String id, String kind, String text) throws InterruptedException {
    put(office, Json.bytes(Json.object().put("id", id).put("kind", kind).put("text", text)));
  }

  /** Replaces the rules and completes a run. Apostrophes stand for quotes. */
  public void runUnder(String rules) throws Exception {
    call(
        add(new Credential("admin" + trail.size(), Role.ADMIN, null)),
        "PUT rules",
        "{'rules': " + rules + "}");
    nodes.completeRun("a");
  }

  public void erase(String office, String id) throws Exception {
    nodes.control("a").eraser().erase(office, id, "root");
  }

  public void delete(String office, String id) {
    nodes.node(office).store().write(List.of(Change.delete(id)));
  }

  public void put(String office, byte[] json) throws InterruptedException {
    nodes.node(office).requireWritable();
    nodes.node(office).store().write(List.of(Change.put(ValidRecord.parse(json))));
  }

  @Override
  public void close() {
    http.close();
    server.close();
    nodes.close();
  }
}
