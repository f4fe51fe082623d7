package nearjoin.server.api.results;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import nearjoin.cluster.coordinator.Owners;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.Settings;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.RuleBook;
import nearjoin.records.tokens.RuleValueCheck;
import nearjoin.records.tokens.RulesJson;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.JsonBinding;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.Node;
import nearjoin.trial.Size;
import nearjoin.trial.TrialReport;
import nearjoin.trial.TrialSpec;
import org.jspecify.annotations.Nullable;

/** Trying settings or rules on a sample. A client repeats its request until the report is ready. */
public record TrialEndpoint(Node node) {
  private static final Duration WAIT = Duration.ofSeconds(20);
  private static final List<String> SETTINGS =
      List.of("threshold", "tokeniser", "fields", "values");

  /** The body. The settings in it are read as a change of the cluster's would be. */
  private record Wanted(
      @Nullable JsonNode reset,
      @Nullable JsonNode rules,
      @Nullable JsonNode columns,
      @Nullable JsonNode threshold,
      @Nullable JsonNode tokeniser,
      @Nullable JsonNode fields,
      @Nullable JsonNode values,
      @Nullable Integer sample,
      @Nullable Long seed,
      @Nullable Long records,
      @Nullable Integer offices,
      @Nullable Boolean randomLabels) {}

  public void addTo(Router router) {
    router.post("/v1/trials", Access.ADMIN, this::trial).withReport().withFile();
  }

  private Response trial(Request request) throws IOException, InterruptedException {
    ObjectNode body = Unset.dropFrom(request.json(ObjectNode.class, LabelRequest.MAX_BYTES));
    String key =
        request
            .idempotencyKey()
            .orElseThrow(() -> Request.badInput("A trial needs an Idempotency-Key, to name it."));
    Optional<TrialReport> report =
        node.trials().trial(key, () -> spec(body, request.caller()), WAIT);
    if (report.isEmpty()) {
      return Response.json(Map.of("state", "running")).withStatus(202);
    }
    ObjectNode json = Json.MAPPER.valueToTree(report.get());
    var texts = new PairTexts();
    List<MatchSettings> rules = report.get().settings().byRule();
    for (int at = 0; at < rules.size(); at++) {
      texts.want(json.path("rules").path(at).path("examples"), rules.get(at));
    }
    texts.want(json.path("questions"), MatchSettings.DEFAULT);
    texts.fill(report.get().positions(), node.control(), request::noteRead);
    return Response.json(json);
  }

  /** A setting only fills in what a rule leaves out. */
  private static void requireEffect(ObjectNode body, List<Rule> rules) {
    JsonNode written = Json.MAPPER.valueToTree(rules);
    for (String setting : SETTINGS) {
      if (body.hasNonNull(setting)
          && !rules.isEmpty()
          && written.valueStream().allMatch(rule -> rule.hasNonNull(setting))) {
        throw Request.badInput(
            "Every rule has its own '%s', so this one would have no effect. Try a changed copy of the rules instead."
                .formatted(setting));
      }
    }
  }

  private TrialSpec spec(ObjectNode body, Credential caller) throws InterruptedException {
    node.requireVoter();
    Wanted wanted = JsonBinding.bind(body.deepCopy().remove(LabelRequest.KEYS), Wanted.class);
    LabelRequest labels = LabelRequest.in(body);
    boolean randomLabels = Boolean.TRUE.equals(wanted.randomLabels());
    if (randomLabels && (labels.questionCount() > 0 || Boolean.TRUE.equals(labels.verdicts()))) {
      throw Request.badInput(
          "Questions and verdicts are about pairs that rules have found, so they are no random sample of all duplicates.");
    }
    Settings now = node.control().settings();
    List<String> resets = Unset.resetsIn(body, List.of("fields", "rules"));
    ObjectNode changes = SettingsEndpoints.clear(resets, body.deepCopy()).retain(SETTINGS);
    MatchSettings tried = SettingsEndpoints.merge(now, changes).match();
    boolean given = body.has("rules") || body.has("columns");
    ObjectNode written =
        Json.object()
            .set("rules", RulesJson.of(resets.contains("rules") ? List.of() : tried.rules()));
    RuleBook book = RuleBook.within(written.<ObjectNode>setAll(body));
    requireEffect(body, book.rules());
    int clusterVersion = node.peering().roster().get().clusterVersion();
    // A trial is under the signature protocol, whichever the cluster has.
    Settings.DEFAULT.withRules(book.rules()).requireKnownAt(clusterVersion);
    Roster roster = Roster.founding(node.control().members());
    List<String> offices = roster.offices();
    book.requireOfficesAmong(offices);
    if (wanted.offices() != null && wanted.records() == null) {
      throw Request.badInput("A planned number of 'offices' needs that of 'records' too.");
    }
    MatchSettings match = book.appliedTo(tried).inRevision(now.revisionAt(clusterVersion));
    if (given) {
      RuleValueCheck.requireReadable(match);
    }
    var spec =
        new TrialSpec(
            match,
            Objects.requireNonNullElse(wanted.sample(), TrialSpec.USUAL_SAMPLE),
            wanted.seed() == null ? new SecureRandom().nextInt(Integer.MAX_VALUE) : wanted.seed(),
            wanted.records() == null
                ? null
                : new Size(
                    wanted.records(), Objects.requireNonNullElse(wanted.offices(), offices.size())),
            offices,
            Owners.ofCells(offices, roster),
            Duration.ofSeconds(now.deadlineSeconds()),
            labels.all(node, caller),
            labels.questionCount(),
            randomLabels);
    if (spec.isAboutLabels()) {
      LabelRequest.requireEveryNodeKnows("Labels", node);
    }
    return spec;
  }
}
