package nearjoin.server.api.results;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import nearjoin.cluster.log.Roster;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.JsonBinding;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.Node;
import nearjoin.suggest.Suggestion;
import nearjoin.suggest.SuggestionSpec;
import nearjoin.suggest.columns.RecordKind;
import org.jspecify.annotations.Nullable;

/** Proposing maps and rules. A client repeats its request until the answer is ready. */
public record SuggestionEndpoint(Node node) {
  private static final Duration WAIT = Duration.ofSeconds(20);

  private record Wanted(String kind, @Nullable Integer sample, @Nullable Long seed) {}

  public void addTo(Router router) {
    router.post("/v1/suggestions", Access.ADMIN, this::suggest).withReport().withFile();
  }

  private Response suggest(Request request) throws IOException, InterruptedException {
    ObjectNode body = request.json(ObjectNode.class, LabelRequest.MAX_BYTES);
    String key =
        request
            .idempotencyKey()
            .orElseThrow(
                () -> Request.badInput("A suggestion needs an Idempotency-Key, to name it."));
    Optional<Suggestion> made =
        node.suggestions().suggest(key, () -> spec(body, request.caller()), WAIT);
    if (made.isEmpty()) {
      return Response.json(Map.of("state", "running")).withStatus(202);
    }
    ObjectNode json = made.get().book().toJson();
    json.setAll(Json.MAPPER.<ObjectNode>valueToTree(made.get()));
    var texts = new PairTexts();
    texts.want(json.path("questions"), MatchSettings.DEFAULT);
    texts.fill(made.get().positions(), node.control(), request::noteRead);
    return Response.json(json);
  }

  private SuggestionSpec spec(ObjectNode body, Credential caller) throws InterruptedException {
    node.requireVoter();
    LabelRequest.requireEveryNodeKnows("Suggestions", node);
    Wanted wanted = JsonBinding.bind(body.deepCopy().remove(LabelRequest.KEYS), Wanted.class);
    LabelRequest labels = LabelRequest.in(body);
    return new SuggestionSpec(
        RecordKind.parse(wanted.kind()),
        labels.all(node, caller),
        labels.questionCount(),
        Objects.requireNonNullElse(wanted.sample(), SuggestionSpec.USUAL_SAMPLE),
        // The same records then give the same rules, and to apply those again resends nothing.
        Objects.requireNonNullElse(wanted.seed(), 1L),
        Roster.founding(node.control().members()).offices(),
        node.control().settings().match().columns(),
        node.control().settings().revisionAt(node.peering().roster().get().clusterVersion()));
  }
}
