package nearjoin.server.api.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.json.Json;
import nearjoin.server.api.LoneOffice;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plain HTTP client under a credential of the default kind. A late call is one sent late. */
class RequiredTokenTest {
  private final HttpClient http = HttpClient.newHttpClient();
  private LoneOffice north;

  private record Answer(int status, JsonNode body) {
    String token() {
      assertThat(status).isEqualTo(428);
      return "?fencing_token=" + body.path("fencing_token").textValue();
    }
  }

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    north = new LoneOffice(folder, "north");
  }

  @AfterEach
  void stop() {
    http.close();
    north.close();
  }

  @Test
  void creatingAndRepeatingStayOneCall() throws Exception {
    for (int changed : new int[] {1, 0}) {
      assertThat(put("", "first").body().path("changed").asInt(-1)).isEqualTo(changed);
      assertThat(call("DELETE", "records/absent", "").status()).isEqualTo(200);
    }
    assertThat(north.sequence()).as("one version and two deletions").isEqualTo(3);
  }

  @Test
  void theTokenOfARefusalLetsTheSameCallThrough() throws Exception {
    put("", "first");
    Answer refusal = put("", "second");
    assertThat(refusal.body().at("/error/code").asText()).isEqualTo("FENCING_TOKEN_REQUIRED");
    assertThat(refusal.body().at("/error/message").asText()).contains("Repeat the call");
    assertThat(north.records()).containsEntry("7", text("first"));

    assertThat(put(refusal.token(), "second").status()).isEqualTo(200);
    delete();
    assertThat(put(put("", "third").token(), "third").status()).isEqualTo(200);
    assertThat(north.records()).containsEntry("7", text("third"));
  }

  @Test
  void aWriteWithoutATokenThatIsHeldUpWholeUndoesNothing() throws Exception {
    put("", "corrected");
    assertThat(put("", "given up").status()).isEqualTo(428);
    assertThat(call("DELETE", "records/7", "").status()).isEqualTo(428);
    assertThat(north.records()).containsEntry("7", text("corrected"));
  }

  @Test
  void aLateCreateDoesNotUndoADeletionThatFoundNothing() throws Exception {
    assertThat(call("DELETE", "records/7", "").body().path("changed").asInt(-1)).isZero();
    north.rollBackTo(north.snapshot());
    assertThat(put("", "given up").status()).isEqualTo(428);
    assertThat(north.records()).isEmpty();
  }

  @Test
  void aRepeatThatIsHeldUpDoesNotUndoAWriteThatChangedNothing() throws Exception {
    put("", "kept");
    String token = put("", "given up").token();
    assertThat(put("", "kept").status()).isEqualTo(200);
    assertThat(put(token, "given up").status()).isEqualTo(409);
    assertThat(north.records()).containsEntry("7", text("kept"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 2_047, 5_000})
  void aBulkWriteStopsAtTheLineAndGoesThroughWithTheToken(int before) throws Exception {
    put("", "first");
    String body = lines("a", before) + "\n{\"id\":7,\"text\":\"second\"}\n" + lines("b", 5_000);

    Answer refusal = call("POST", "records", body);
    assertThat(refusal.body().path("line").asInt()).isEqualTo(before + 2);
    assertThat(refusal.body().path("saved_lines").asInt()).isEqualTo(before + 1);
    assertThat(north.records()).hasSize(before + 1).containsEntry("7", text("first"));
    assertThat(north.reported()).isEqualTo(north.sequence());

    assertThat(call("POST", "records" + refusal.token(), body).status()).isEqualTo(200);
    assertThat(north.records()).hasSize(before + 5_001).containsEntry("7", text("second"));
    assertThat(call("POST", "deletions", "\"none\"\n\"7\"").body().path("line").asInt())
        .isEqualTo(2);
  }

  @Test
  void aCredentialWithPlainWritesNeedsNone() throws Exception {
    north.allowPlainWrites();
    put("", "first");
    assertThat(put("", "second").status()).isEqualTo(200);
    assertThat(call("DELETE", "records/7", "").status()).isEqualTo(200);
    assertThat(put("", "third").status()).isEqualTo(200);
  }

  @Test
  void aWriteSavesNothingUnlessAllOfTheOneThatItFollowsIsSaved() throws Exception {
    long first = north.store().fencingToken();
    long second = north.store().fencingToken();
    String write = "records?fencing_token=";
    assertThat(call("POST", write + first, lines("a", 3) + "{").status()).isEqualTo(400);
    assertThat(call("POST", write + second + "&follows=" + first, lines("b", 3)).status())
        .isEqualTo(409);
    assertThat(call("POST", "records?follows=" + first, lines("b", 3)).status()).isEqualTo(400);
    assertThat(north.records()).containsOnlyKeys("a0", "a1", "a2");
  }

  private void delete() throws Exception {
    String token = call("DELETE", "records/7", "").token();
    assertThat(call("DELETE", "records/7" + token, "").status()).isEqualTo(200);
  }

  private Answer put(String query, String text) throws Exception {
    return call("PUT", "records/7" + query, text(text));
  }

  private Answer call(String method, String path, String body) throws Exception {
    HttpResponse<String> answer =
        http.send(
            HttpRequest.newBuilder(
                    URI.create(
                        "http://127.0.0.1:%d/v1/offices/north/%s".formatted(north.port(), path)))
                .header("Authorization", "Bearer " + north.secret())
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    return new Answer(answer.statusCode(), Json.MAPPER.readTree(answer.body()));
  }

  private static String text(String text) {
    return "{\"text\":\"" + text + "\"}";
  }

  private static String lines(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(id -> "{\"id\":\"%s%d\"}\n".formatted(prefix, id))
        .collect(Collectors.joining());
  }
}
