package nearjoin.cli.text;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A suggestion in plain words. */
public record SuggestionText(JsonNode suggestion) {
  private static final int OFFICES_NAMED = 3;

  /** Fewer say little about thresholds. */
  private static final int FEW_DUPLICATES = 200;

  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    suggestion.path("columns").forEach(map -> addMap(map, lines));
    suggestion
        .path("absent")
        .forEachEntry(
            (office, why) ->
                lines.add(
                    "Left out: %s, which keeps any map that it has. %s"
                        .formatted(office, why.asText())));
    lines.add("");
    lines.add("Two records are a pair if they have");
    suggestion.path("rules").forEach(rule -> lines.add("  " + inWords(rule)));
    Set<String> none = new LinkedHashSet<>();
    suggestion.path("rules").forEach(rule -> texts(rule.path("none")).forEach(none::add));
    if (!none.isEmpty()) {
      lines.add("These placeholders count as no value: " + String.join(", ", none));
    }
    lines.add("");
    addBasis(suggestion.path("expected"), lines);
    lines.add(
        "Nothing was changed. Save the output, measure its precision with 'nearjoin trial FILE --ask 100', and apply it with 'nearjoin rules FILE'.");
    return lines;
  }

  private void addMap(JsonNode map, List<String> lines) {
    List<String> offices = texts(map.path("offices")).toList();
    int more = offices.size() - OFFICES_NAMED;
    lines.add(
        "In %s%s:"
            .formatted(
                offices.stream().limit(OFFICES_NAMED).collect(Collectors.joining(", ")),
                more > 0 ? " and " + more + " more" : ""));
    String order =
        Map.of("dmy", ", with the day first", "mdy", ", with the month first")
            .getOrDefault(map.path("dates").asText(), "");
    map.path("roles")
        .forEachEntry(
            (role, columns) ->
                lines.add(
                    "  the %s is in %s%s"
                        .formatted(
                            role.replace('_', ' '),
                            quoted(texts(columns)),
                            role.endsWith("date") ? order : "")));
    String unplaced =
        quoted(
            offices.stream().flatMap(it -> texts(suggestion.path("unplaced").path(it))).distinct());
    if (!unplaced.isEmpty()) {
      lines.add("  not placed, and so not compared: " + unplaced);
    }
  }

  private static String inWords(JsonNode rule) {
    return "the same %s, and %d%% of the letter pairs of %s in common%s"
        .formatted(
            roles(rule.path("same")),
            Math.round(100 * rule.path("threshold").asDouble()),
            roles(rule.path("roles")),
            rule.has("where") ? ", with none of these missing" : "");
  }

  private void addBasis(JsonNode expected, List<String> lines) {
    String sample =
        "%s of %s were compared with all others"
            .formatted(
                Units.count(suggestion.path("sampled").asLong()),
                Units.count(suggestion.path("records").asLong(), "record"));
    if (!expected.isObject()) {
      lines.add(
          sample
              + ". They have too few clear duplicates to learn from, so these are cautious stock rules.");
      return;
    }
    long duplicates = expected.path("duplicates_in_sample").asLong();
    lines.add(
        "%s, and seem to have %s.%s"
            .formatted(
                sample,
                Units.count(duplicates, "duplicate"),
                duplicates < FEW_DUPLICATES
                        && !suggestion
                            .path("sampled")
                            .asText()
                            .equals(suggestion.path("records").asText())
                    ? " A larger --sample gives better rules."
                    : ""));
    lines.add(
        "Learned with %s, the rules should find about %s of records. How many of those are right is not known."
            .formatted(
                Units.count(suggestion.path("labels_used").asLong(), "label"),
                Units.count(expected.path("pairs").asLong(), "pair")));
    long inCrowds = expected.path("pairs_in_crowds").asLong();
    if (inCrowds > 0) {
      lines.add(
          "About %s of them lie in crowds of alike records. A crowd may be one public body, but also a firm's branches."
              .formatted(Units.count(inCrowds)));
    }
  }

  private static String roles(JsonNode list) {
    return texts(list).collect(Collectors.joining(" and ")).replace('_', ' ');
  }

  private static String quoted(Stream<String> columns) {
    return columns.map(it -> "'" + it + "'").collect(Collectors.joining(", "));
  }

  private static Stream<String> texts(JsonNode list) {
    return list.valueStream().map(JsonNode::asText);
  }
}
