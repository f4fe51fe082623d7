package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.OptionalLong;
import nearjoin.cluster.verdicts.Verdict;
import nearjoin.common.json.Json;
import nearjoin.server.node.PinnedResult;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.review.Comparison;
import nearjoin.server.review.PairName;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SideBySide
class ReviewEndpointsTest {
  private static final String PAIR = "office_a=b&id_a=d2&office_b=a&id_b=d1";
  private static final String DUPLICATE = "{\"finding\":\"duplicate\",\"note\":\"=refiled\"}";

  private final HttpClient http = HttpClient.newHttpClient();
  private AuditedCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder);
  }

  @AfterEach
  void stop() {
    http.close();
    cluster.close();
  }

  @Test
  void verdictsSurviveARestartAndCarryOverUntilARecordChanges() throws Exception {
    String digest = get("summary").path("digest").asText();
    assertThat(send("PUT", "/v1/verdicts?run=1&cluster=1", DUPLICATE).statusCode()).isEqualTo(200);
    assertThat(send("PUT", "/v1/verdicts?run=1&" + PAIR, DUPLICATE).statusCode()).isEqualTo(200);
    assertThat(get("summary").path("digest").asText()).isEqualTo(digest);

    cluster.nodes.completeRun("a");
    assertThat(get("clusters").at("/items/0/verdict/by").asText()).isEqualTo("ada");
    assertThat(get("clusters?show=unreviewed").findValuesAsText("cluster")).containsOnly("2");
    assertThat(get("clusters?show=new").path("total").asInt()).isZero();

    cluster.put("c", "d3", "deed", AuditedCluster.DEED + "Maier");
    cluster.nodes.completeRun("a");
    assertThat(get("clusters?show=new").at("/items/0/verdict").isNull()).isTrue();
    assertThat(get("clusters?run=2").at("/items/0/verdict/finding").asText())
        .isEqualTo("duplicate");
    assertThat(get("comparison?" + PAIR).at("/verdict/note").asText()).isEqualTo("=refiled");
    assertThat(export("content=verdicts").lines())
        .hasSize(3)
        .last()
        .asString()
        .contains("\"'=refiled\"");

    cluster.nodes.stop("a");
    cluster.nodes.up();
    PinnedResult latest =
        TestCluster.persistently(() -> cluster.nodes.node("a").openResult(OptionalLong.empty()));
    Comparison after =
        Comparison.of(latest, cluster.nodes.control("a"), new PairName("a", "d1", "b", "d2"));
    assertThat(after.verdict().finding()).isEqualTo(Verdict.Finding.DUPLICATE);
  }

  @Test
  void aComparisonShowsRecordsAsTheyWereInItsRun() throws Exception {
    cluster.put("b", "d2", "deed", "Corrected beyond recognition");
    cluster.nodes.completeRun("a");

    JsonNode comparison = get("comparison?run=1&" + PAIR);

    assertThat(comparison.path("overlap") + "/" + comparison.path("union")).isEqualTo("12/14");
    assertThat(comparison.findParents("differs"))
        .filteredOn(part -> part.path("differs").asBoolean())
        .map(part -> part.path("text").asText())
        .containsExactly("Meyer", "Meier");
    assertThat(send("GET", "/v1/comparison?" + PAIR, "").statusCode()).isEqualTo(404);
  }

  @Test
  void exportsNameTheirRunAndHoldNoFormula() throws Exception {
    assertThat(export("kind=owner").lines())
        .satisfiesExactly(
            heading ->
                assertThat(heading)
                    .startsWith("\uFEFF\"run: 1\",\"cutoff_time: 20")
                    .contains("threshold: 0.8", "kind owner", "[a, b, c, d]"),
            header -> assertThat(header).startsWith("office_a,"),
            pair -> assertThat(pair).startsWith("\"a\",\"'=1+1,\"\"<b>&#/é\",\"d\",\"007\","));
    assertThat(export("cluster=1&min_percent=90&format=jsonl").lines())
        .satisfiesExactly(
            heading -> assertThat(Json.MAPPER.readTree(heading).path("offices")).hasSize(4),
            pair -> assertThat(Json.MAPPER.readTree(pair).path("id_b").asText()).isEqualTo("d3"));
  }

  @Test
  void badRequestsAreRefusedWithTheirCause() throws Exception {
    String longNote = "{\"finding\":\"unsure\",\"note\":\"" + "x".repeat(1001) + "\"}";
    assertRefused("PUT", "/v1/verdicts?cluster=1", DUPLICATE, 400, "needs 'run'");
    assertRefused("PUT", "/v1/verdicts?run=1&cluster=3", DUPLICATE, 404, "2 clusters");
    assertRefused("PUT", "/v1/verdicts?run=1&cluster=1", "{\"finding\":\"maybe\"}", 400, "finding");
    assertRefused("PUT", "/v1/verdicts?run=1&cluster=1", longNote, 413, "1000 characters");
    assertRefused("GET", "/v1/pairs?format=xml", "", 400, "[csv, jsonl, spreadsheet]");
    assertRefused("GET", "/v1/pairs?run=9", "", 404, "9");
    assertRefused("GET", "/v1/clusters?limit=10001", "", 400, "at most 10000");
    assertRefused("GET", "/review/..%2FPageFile.class", "", 404, "no such file");
    assertThat(send("GET", "/v1/clusters", "", cluster.writerSecret).statusCode()).isEqualTo(403);
    assertThat(send("POST", "/v1/exports", "", "nobody").statusCode()).isEqualTo(401);
  }

  private void assertRefused(String method, String path, String body, int status, String cause)
      throws Exception {
    HttpResponse<String> answer = send(method, path, body);
    assertThat(answer.body()).contains(cause);
    assertThat(answer.statusCode()).isEqualTo(status);
  }

  private String export(String query) throws Exception {
    JsonNode offer = Json.MAPPER.readTree(send("POST", "/v1/exports?" + query, "").body());
    return send("GET", offer.path("url").asText(), "", "nobody").body();
  }

  private JsonNode get(String resource) throws Exception {
    HttpResponse<String> answer = send("GET", "/v1/" + resource, "");
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return Json.MAPPER.readTree(answer.body());
  }

  private HttpResponse<String> send(String method, String path, String body) throws Exception {
    return send(method, path, body, cluster.secret);
  }

  private HttpResponse<String> send(String method, String path, String body, String secret)
      throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create(cluster.url + path))
            .method(method, BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + secret)
            .build(),
        BodyHandlers.ofString());
  }
}
