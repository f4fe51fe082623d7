package nearjoin.cli.text;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** What a run or the status says about the offices' records and sources, for people. */
public final class InputText {
  private static final int NAMED_OFFICES = 20;

  private InputText() {}

  static List<String> ofRun(JsonNode run) {
    List<String> lines = new ArrayList<>();
    for (JsonNode field : run.path("fields_in_no_record")) {
      lines.add(
          "WARNING: no record has the field '%s'. Correct it with `nearjoin %s`."
              .formatted(field.asText(), run.has("rules") ? "rules FILE" : "settings --fields"));
    }
    JsonNode unread = run.path("unread");
    unread
        .propertyStream()
        .limit(NAMED_OFFICES)
        .forEach(
            office -> office.getValue().forEach(it -> lines.add(warning(office.getKey(), it))));
    if (!unread.isEmpty()) {
      int more = unread.size() - NAMED_OFFICES;
      lines.add(
          (more > 0 ? "And so in " + more + " more offices (see --json). " : "")
              + "Such records miss their pairs. Mend them or the rules, or run `nearjoin profile accept`.");
    }
    JsonNode without = run.path("records_without_tokens");
    if (!without.isEmpty()) {
      lines.add(
          "Records with no tokens%s, which match nothing: "
                  .formatted(run.has("rules") ? " under any rule" : "")
              + largestCounts(without)
              + ".");
    }
    run.path("sources")
        .propertyStream()
        .flatMap(
            office -> oldest(office.getValue()).map(s -> Map.entry(office.getKey(), s)).stream())
        .min(Comparator.comparing(office -> readAt(office.getValue())))
        .ifPresent(
            office ->
                lines.add(
                    "The oldest source, %s of %s, was read at %s."
                        .formatted(
                            office.getValue().getKey(),
                            office.getKey(),
                            RunText.time(office.getValue().getValue()))));
    return lines;
  }

  /** Of an unread column. */
  public static String warning(String office, JsonNode unread) {
    return "WARNING: in %s, %s.".formatted(office, unread.path("message").asText());
  }

  /** Prints nothing if no office follows a source. */
  public static void printSources(Terminal terminal, JsonNode nodes) {
    printPasses(terminal, nodes);
    printLags(terminal, nodes);
  }

  private static void printLags(Terminal terminal, JsonNode nodes) {
    if (nodes.valueStream().allMatch(node -> node.path("log_lags").isEmpty())) {
      return;
    }
    Table table = new Table("OFFICE", "FOLLOWED LOG", "LAG", "LAST SEEN BEHIND");
    for (JsonNode node : nodes) {
      node.path("log_lags")
          .forEachEntry(
              (name, lag) ->
                  table.row(
                      node.path("office").asText(),
                      name,
                      Units.seconds(lag.path("seconds").asDouble()),
                      Units.bytes(lag.path("bytes").asLong())));
    }
    terminal.line("");
    table.print(terminal);
  }

  private static void printPasses(Terminal terminal, JsonNode nodes) {
    if (nodes.valueStream().allMatch(node -> node.path("sources").isEmpty())) {
      return;
    }
    Table table = new Table("OFFICE", "SOURCE", "LAST GOOD PASS");
    for (JsonNode node : nodes) {
      node.path("sources")
          .forEachEntry(
              (name, at) -> table.row(node.path("office").asText(), name, RunText.time(at)));
    }
    terminal.line("");
    table.print(terminal);
  }

  private static Optional<Map.Entry<String, JsonNode>> oldest(JsonNode sources) {
    return sources.propertyStream().min(Comparator.comparing(InputText::readAt));
  }

  private static Instant readAt(Map.Entry<String, JsonNode> source) {
    return Instant.parse(source.getValue().asText());
  }

  private static String largestCounts(JsonNode counts) {
    String named =
        counts
            .propertyStream()
            .sorted(Comparator.comparingLong(office -> -office.getValue().asLong()))
            .limit(NAMED_OFFICES)
            .map(office -> Units.count(office.getValue().asLong()) + " in " + office.getKey())
            .collect(Collectors.joining(", "));
    int more = counts.size() - NAMED_OFFICES;
    return more > 0 ? named + ", and some in " + more + " more offices (see --json)" : named;
  }
}
