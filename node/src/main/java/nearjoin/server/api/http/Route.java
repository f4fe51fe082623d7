package nearjoin.server.api.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import nearjoin.common.json.Json;
import org.jspecify.annotations.Nullable;

/** A method and path, with who may call it and the query parameters that it takes. */
public final class Route {
  private final String method;
  private final String path;
  private final String[] pattern;
  private final Access access;
  private final Router.Handler handler;
  private final SortedSet<String> parameters = new TreeSet<>();
  private final Map<String, Function<JsonNode, Optional<JsonNode>>> notedFields = new HashMap<>();
  private boolean needsQuorum = true;
  private boolean carriesFile;
  private boolean touchesRecords;
  private boolean reports;
  private boolean hasHistory;
  private boolean changesNothing;
  private boolean isForwarded;

  Route(String method, String path, Access access, Router.Handler handler) {
    this.method = method;
    this.path = path;
    this.pattern = path.split("/", -1);
    this.access = access;
    this.handler = handler;
  }

  /**
   * Declares query parameters. Any other is refused, so that a mistyped filter is no clean answer.
   */
  public Route takes(String... names) {
    parameters.addAll(List.of(names));
    return this;
  }

  /** For a change that brings a quorum back, and so cannot have its caller confirmed by one. */
  public Route withoutQuorum() {
    needsQuorum = false;
    return this;
  }

  boolean needsQuorum() {
    return needsQuorum;
  }

  /** For an admin's call that sends or fetches a file. The trail has the call, but not the file. */
  public Route withFile() {
    carriesFile = true;
    return this;
  }

  /** The trail has every change, but of its body only the fields that are declared here. */
  public Route noting(String... fields) {
    List.of(fields).forEach(field -> notedFields.put(field, Optional::of));
    return this;
  }

  /** Declares all fields of the type that the body is read as. */
  public Route noting(Class<? extends Record> body) {
    Json.MAPPER
        .getDeserializationConfig()
        .introspect(Json.MAPPER.constructType(body))
        .findProperties()
        .forEach(field -> noting(field.getName()));
    return this;
  }

  /** Declares a field only if its text is valid. A refused one may hold a secret. */
  public Route notingIf(String field, Predicate<String> isValid) {
    return notingPartOf(field, text -> Optional.of(text).filter(isValid));
  }

  /** Declares as much of a field's text as can hold no secret. */
  public Route notingPartOf(String field, Function<String, Optional<String>> part) {
    notedFields.put(field, value -> part.apply(value.asText()).map(TextNode::valueOf));
    return this;
  }

  /** For a change that a history of its own keeps, in place of the trail. */
  public Route withHistory() {
    hasHistory = true;
    return this;
  }

  /** For a read that is no {@code GET} only so that its words or ticket stay out of addresses. */
  public Route withoutChange() {
    changesNothing = true;
    return this;
  }

  /** For a change that another node logs, so that a retry here has no earlier entry to replace. */
  public Route forwarded() {
    isForwarded = true;
    return this;
  }

  boolean notesChanges() {
    return carriesFile || !(method.equals("GET") || hasHistory || changesNothing);
  }

  boolean notesBody() {
    return !notedFields.isEmpty();
  }

  boolean logsRetries() {
    return !changesNothing && !isForwarded;
  }

  @Nullable JsonNode notedOf(@Nullable JsonNode body) {
    if (body == null) {
      return null;
    }
    ObjectNode kept = Json.object();
    body.forEachEntry(
        (name, value) ->
            notedFields
                .getOrDefault(name, _ -> Optional.empty())
                .apply(value)
                .ifPresent(noted -> kept.set(name, noted)));
    return kept;
  }

  /**
   * For a call that saves or shows records at their office, whose copy of the credentials may be
   * old. Other calls come too often from idle offices to be worth a question to the voters.
   */
  public Route withRecords() {
    touchesRecords = true;
    return this;
  }

  boolean touchesRecords() {
    return touchesRecords;
  }

  /** For a call that is no {@code GET}, and yet is made for what its answer shows. */
  public Route withReport() {
    reports = true;
    return this;
  }

  boolean onlyShows() {
    return reports || method.equals("GET");
  }

  public Route takes(List<String> names) {
    parameters.addAll(names);
    return this;
  }

  /** A HEAD, as a link checker sends it, must not use up a one-time link. */
  List<String> methodsServed() {
    return method.equals("GET") && access != Access.TICKET
        ? List.of(method, "HEAD")
        : List.of(method);
  }

  public String method() {
    return method;
  }

  public String path() {
    return path;
  }

  public Access access() {
    return access;
  }

  public Router.Handler handler() {
    return handler;
  }

  public SortedSet<String> parameters() {
    return parameters;
  }

  void requireKnown(Set<String> given) {
    for (String name : given) {
      if (!parameters.contains(name)) {
        throw Request.badInput(
            "Unknown parameter '%s'; this call takes %s."
                .formatted(name, parameters.isEmpty() ? "none" : String.join(", ", parameters)));
      }
    }
  }

  /** The values of the path's variables, if the segments fit it. */
  Optional<Map<String, String>> match(List<String> segments) {
    if (pattern.length != segments.size()) {
      return Optional.empty();
    }
    Map<String, String> variables = new HashMap<>();
    for (int i = 0; i < pattern.length; i++) {
      if (pattern[i].startsWith("{") && !segments.get(i).isEmpty()) {
        variables.put(pattern[i].substring(1, pattern[i].length() - 1), segments.get(i));
      } else if (!pattern[i].equals(segments.get(i))) {
        return Optional.empty();
      }
    }
    return Optional.of(variables);
  }
}
