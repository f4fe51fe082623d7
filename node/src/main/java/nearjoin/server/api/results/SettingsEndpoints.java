package nearjoin.server.api.results;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.Schedule;
import nearjoin.cluster.log.Settings;
import nearjoin.common.json.Json;
import nearjoin.config.Protocol;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.RuleBook;
import nearjoin.records.tokens.RuleValueCheck;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Values;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.JsonBinding;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.Control;
import org.jspecify.annotations.Nullable;

/** Reading and changing the cluster's settings and rules. */
public final class SettingsEndpoints {
  /** The threshold is text, so that it stays an exact decimal. */
  private record Flat(
      String threshold,
      String tokeniser,
      List<String> fields,
      String values,
      String protocol,
      @Nullable Schedule nightly,
      int keepRuns,
      long deadlineSeconds,
      @Nullable Integer witnesses,
      long planFor,
      boolean remoteCopy,
      int tokeniserRevision) {

    static Flat of(Settings settings) {
      MatchSettings match = settings.match();
      return new Flat(
          match.threshold().toString(),
          match.tokeniser(),
          match.fields(),
          match.values().toString(),
          settings.protocol().toString(),
          settings.nightly(),
          settings.keepRuns(),
          settings.deadlineSeconds(),
          settings.witnesses(),
          settings.planFor(),
          settings.remoteCopy(),
          Math.max(settings.chosenRevision(), match.revision()));
    }

    Settings toSettings(Settings before) {
      MatchSettings match =
          new MatchSettings(Threshold.parse(threshold), tokeniser, fields, Values.parse(values));
      return new Settings(
          RuleBook.of(before.match()).appliedTo(match),
          nightly,
          keepRuns,
          deadlineSeconds,
          Protocol.parse(protocol),
          witnesses,
          planFor,
          remoteCopy,
          revisionAfter(before));
    }

    /** Verdicts are carried only from an earlier revision to a later one. */
    private int revisionAfter(Settings before) {
      if (tokeniserRevision == MatchSettings.LATEST_REVISION) {
        return tokeniserRevision;
      } else if (tokeniserRevision == of(before).tokeniserRevision) {
        return before.chosenRevision();
      }
      throw Request.badInput(
          "The tokeniser's revision can only be raised, to %d."
              .formatted(MatchSettings.LATEST_REVISION));
    }
  }

  private static final List<String> RESETTABLE = List.of("fields", "nightly", "witnesses");
  private static final String NOT_TOLD = "not_told";

  private final Control control;

  public SettingsEndpoints(Control control) {
    this.control = control;
  }

  public void addTo(Router router) {
    router.get("/v1/settings", Access.ANY_ROLE, _ -> Response.json(Flat.of(control.settings())));
    router.patch("/v1/settings", Access.ADMIN, this::change).noting(Flat.class).noting(Unset.RESET);
    router.get("/v1/rules", Access.ANY_ROLE, _ -> rulesOf(control.settings()));
    router.put("/v1/rules", Access.ADMIN, this::replaceRules).noting("columns", "rules");
  }

  private Response replaceRules(Request request) throws IOException, InterruptedException {
    ObjectNode given = request.json(ObjectNode.class);
    ObjectNode body = Unset.dropFrom(given);
    // The rules are the whole of this call, so here an empty list is meant, unless maps come alone.
    if (given.path("rules").isArray() && !body.has("rules")) {
      if (body.has("columns")) {
        throw Request.badInput("There are 'columns' but no 'rules'. Give both, or no 'columns'.");
      }
      body.putArray("rules");
    }
    RuleBook book = RuleBook.parse(body);
    book.requireOfficesAmong(Roster.founding(control.members()).offices());
    return rulesOf(
        control.changeSettings(
            before -> {
              Settings after = before.with(book);
              RuleValueCheck.requireReadable(
                  after.match().inRevision(MatchSettings.LATEST_REVISION));
              return after;
            }));
  }

  private static Response rulesOf(Settings settings) {
    return Response.json(RuleBook.of(settings.match()).toJson());
  }

  private Response change(Request request) throws IOException, InterruptedException {
    ObjectNode body = request.json(ObjectNode.class);
    ObjectNode changes = Unset.dropFrom(body).without(NOT_TOLD);
    if (changes.isEmpty() && !body.has(Unset.RESET) && RESETTABLE.stream().anyMatch(body::has)) {
      throw Request.badInput(
          "Null and empty lists change nothing. To clear a setting, name it, as in {\"reset\": [\"nightly\"]}.");
    }
    List<String> resets = Unset.resetsIn(changes, RESETTABLE);
    changes.remove(Unset.RESET);
    clear(resets, changes);
    ObjectNode answer =
        Json.MAPPER.valueToTree(Flat.of(control.changeSettings(before -> merge(before, changes))));
    Set<String> notTold = changes.has("witnesses") ? control.tellOffices() : Set.of();
    return Response.json(notTold.isEmpty() ? answer : answer.putPOJO(NOT_TOLD, notTold));
  }

  /** Adds the changes that bring these settings back to their defaults. */
  static ObjectNode clear(List<String> names, ObjectNode changes) {
    names.forEach(name -> changes.set(name, name.equals("fields") ? changes.arrayNode() : null));
    return changes;
  }

  static Settings merge(Settings before, ObjectNode changes) {
    ObjectNode merged = Json.MAPPER.valueToTree(Flat.of(before));
    merged.setAll(changes);
    return JsonBinding.bind(merged, Flat.class).toSettings(before);
  }
}
