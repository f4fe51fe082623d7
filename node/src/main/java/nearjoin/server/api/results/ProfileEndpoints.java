package nearjoin.server.api.results;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.sources.ColumnProfile;
import nearjoin.records.tokens.ColumnReader;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.Node;
import nearjoin.server.node.office.ProfileRequest;
import org.jspecify.annotations.Nullable;

/** What the offices' records have in the columns that the rules name. */
public record ProfileEndpoints(Node node) {
  /** In place of an office's name. */
  private static final String ALL = "*";

  private record Acceptance(String office, @Nullable String name) {}

  public void addTo(Router router) {
    router
        .get("/v1/profile", Access.ADMIN, it -> ask(it.query("office").orElse(ALL), false, null))
        .takes("office");
    router.post("/v1/profile/accept", Access.ADMIN, this::accept).noting(Acceptance.class);
  }

  private Response accept(Request request) throws IOException, InterruptedException {
    Acceptance wanted = request.json(Acceptance.class);
    return ask(wanted.office(), true, wanted.name());
  }

  private Response ask(String office, boolean accept, @Nullable String only)
      throws InterruptedException {
    node.requireVoter();
    LabelRequest.requireEveryNodeKnows("Profiles", node, Release.FIFTH_VERSION);
    MatchSettings settings = node.control().settings().match();
    List<String> offices = officesNamed(office);
    if (only != null
        && offices.stream()
            .flatMap(it -> new ColumnReader(settings.at(it)).columns().stream())
            .noneMatch(it -> it.isCalled(only))) {
      throw Request.badInput("No rule names the role or column '" + only + "' there.");
    }
    Replies<ColumnProfile> replies =
        Parallel.askEach(
            offices, it -> node.profileOf(it, new ProfileRequest(settings.at(it), accept, only)));
    ObjectNode json = Json.object();
    ArrayNode answered = json.putArray("offices");
    new TreeMap<>(replies.answers())
        .forEach((name, profile) -> answered.add(toJson(name, profile)));
    ObjectNode away = json.putObject("away");
    new TreeMap<>(replies.failures()).forEach((name, why) -> away.put(name, why.getMessage()));
    return Response.json(json);
  }

  private List<String> officesNamed(String office) throws InterruptedException {
    List<String> all = List.copyOf(Roster.founding(node.control().members()).offices());
    if (!office.equals(ALL) && !all.contains(office)) {
      throw new NearjoinException(ErrorCode.NOT_FOUND, "There is no office '" + office + "'.");
    }
    return office.equals(ALL) ? all : List.of(office);
  }

  private static ObjectNode toJson(String office, ColumnProfile profile) {
    ObjectNode json = Json.object().put("office", office);
    if (profile.sinceRun() > 0) {
      json.put("since_run", profile.sinceRun());
    }
    ArrayNode columns = json.putArray("columns");
    for (ColumnProfile.Row row : profile.rows()) {
      ObjectNode column = Json.MAPPER.valueToTree(row.name());
      column.setAll(Json.MAPPER.<ObjectNode>valueToTree(row.count()));
      columns.add(column.put("written", row.written()).put("change", row.change()));
    }
    return json.set("unread", InputJson.of(profile.unread()));
  }
}
