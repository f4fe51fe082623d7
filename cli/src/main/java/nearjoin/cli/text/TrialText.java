package nearjoin.cli.text;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import nearjoin.config.MachineSize;
import nearjoin.records.tokens.Agreement;

/** A trial's report for people. */
public record TrialText(JsonNode report, Terminal terminal) {
  private static final int CHARACTERS_OF_A_RECORD = 110;

  /** Under this many, the sample says little about the number of pairs. */
  private static final int FEW_WITH_PARTNERS = 10;

  /** The leader numbers them in one table. */
  private static final long MOST_PAIRS_OF_A_RUN = Integer.MAX_VALUE;

  private static final int SECONDS_WORTH_SHORTENING = 30;

  public void print() {
    report.path("rules").forEach(this::printRule);
    JsonNode accuracy = report.path("accuracy");
    if (accuracy.isObject()) {
      terminal.line(
          "On %s, all rules together have a precision of %s and a recall of %s."
              .formatted(
                  Units.count(accuracy.path("labels_used").asLong(), "labelled pair"),
                  share(accuracy.path("precision")),
                  recall(accuracy.path("recall"))));
      if (!accuracy.path("random_labels").asBoolean()) {
        terminal.line(
            "The recall may be far lower: these labels say nothing of duplicates that no rule comes near. See --random-labels.");
      }
    }
    JsonNode planned = report.path("planned");
    terminal.line(
        planned.isObject()
            ? "Planned: %s, if the rest are like the %s loaded."
                .formatted(size(planned), count(report.path("loaded"), "records"))
            : "Loaded: %s.".formatted(size(report.path("loaded"))));
    Table table = new Table("", "EXPECT", "FROM", "TO");
    row(table, "Pairs", report.path("pairs"), Units::count);
    // A voter of 0.6.0 gives only the sum, as the pairs.
    JsonNode ofRules = report.path(report.has("pairs_of_rules") ? "pairs_of_rules" : "pairs");
    if (report.path("rules").size() > 1) {
      row(table, "  counted for each rule", ofRules, Units::count);
    }
    long data = report.path("data_bytes").asLong();
    for (var run :
        List.of(List.of("first_run", "A first run"), List.of("night", "A night with 1.25% new"))) {
      JsonNode cost = report.path(run.getFirst());
      row(table, run.getLast() + " moves", cost.path("bytes"), Units::bytes);
      row(table, "  of the data", cost.path("bytes"), bytes -> Units.percent(bytes, data));
      row(
          table,
          "  and takes",
          cost.path("seconds"),
          seconds -> Units.seconds((double) seconds).replace(".0 ", " "));
    }
    table.print(terminal);
    if (planned.isObject()) {
      terminal.line(
          "EXPECT takes duplicates to be filed in any office, so that pairs grow with the square of the records. If the loaded offices already hold most of their own duplicates, go by FROM.");
    }
    if (report.at("/first_run/seconds/expected").asLong() >= SECONDS_WORTH_SHORTENING) {
      terminal.line(report.path("bottleneck").asText());
    }
    printHeapAdvice(ofRules, planned.isObject());
    report
        .path("absent")
        .forEachEntry(
            (office, why) -> terminal.line("Left out: %s. %s".formatted(office, why.asText())));
    terminal.line(
        "Nothing was changed or published. This trial, with seed %s, moved %s in %s."
            .formatted(
                report.path("seed"),
                Units.bytes(report.path("bytes_moved").asLong()),
                Units.seconds(report.path("seconds").asDouble())));
  }

  private void printHeapAdvice(JsonNode pairs, boolean planned) {
    long expected = pairs.path("expected").asLong();
    if (expected <= MOST_PAIRS_OF_A_RUN) {
      MachineSize.heapAdvice(expected).ifPresent(terminal::line);
    } else {
      terminal.line(
          "No run can add as many pairs as EXPECT, unless nearly all lie in large clusters. "
              + (planned
                  ? "Load more offices, which narrows the range, before you size the voters."
                  : "Make the rules stricter."));
    }
  }

  private void printRule(JsonNode rule) {
    String name = rule.path("rule").asText();
    List<List<String>> same =
        rule.path("same")
            .valueStream()
            .map(names -> names.valueStream().map(JsonNode::asText).toList())
            .toList();
    terminal.line(
        "%s: threshold %s, %s, %s%s."
            .formatted(
                name.isEmpty() ? "All records" : "Rule " + name,
                rule.path("threshold").asText(),
                rule.path("tokeniser").asText(),
                rule.path("fields").isEmpty()
                    ? "all fields"
                    : (rule.path("by_role").asBoolean() ? "roles " : "fields ")
                        + rule.path("fields"),
                same.isEmpty() ? "" : ", with the same " + Agreement.inWords(same)));
    if (rule.path("offices").asInt() < 2) {
      terminal.line(
          rule.path("records").asLong() == 0
              ? "  No record has tokens under it. Check the names of its fields, and their values."
              : "  Its %s records are all in one office, so they can have no partner."
                  .formatted(count(rule, "records")));
    } else {
      printEstimate(rule);
      rule.path("examples").forEach(this::printExample);
      printThresholds(report.at("/accuracy/thresholds").path(name), rule.path("threshold"));
    }
    terminal.line("");
  }

  private void printEstimate(JsonNode rule) {
    terminal.line(
        "  Drew %s of its %s records. With partners: %s. The most partners: %s."
            .formatted(
                count(rule, "sampled"),
                count(rule, "records"),
                count(rule, "sampled_with_partners"),
                count(rule, "most_partners")));
    terminal.line(
        "  Pairs: %s. Bytes: %s."
            .formatted(
                range(rule.path("pairs"), Units::count), range(rule.path("bytes"), Units::bytes)));
    if (rule.path("unseen_cluster").asLong() > 2) {
      terminal.line(
          "  A cluster of under %s records can escape the sample, and add its pairs to these.%s"
              .formatted(
                  count(rule, "unseen_cluster"),
                  rule.path("sampled_with_partners").asLong() < FEW_WITH_PARTNERS
                      ? " A larger --sample tells more."
                      : ""));
    }
  }

  private void printThresholds(JsonNode rows, JsonNode own) {
    Table table = new Table("  THRESHOLD", "PAIRS", "PRECISION", "RECALL", "LARGEST CLUSTER");
    for (JsonNode row : rows) {
      table.row(
          (row.path("threshold").equals(own) ? "> " : "  ") + row.path("threshold").asText(),
          range(row.path("pairs"), Units::count),
          share(row.path("precision")),
          recall(row.path("recall")),
          count(row, "largest_cluster") + " or more");
    }
    if (!rows.isEmpty()) {
      table.print(terminal);
    }
  }

  private String recall(JsonNode share) {
    return !share.isObject() || report.at("/accuracy/random_labels").asBoolean()
        ? share(share)
        : String.format(Locale.ROOT, "at most %.2f", share.path("high").asDouble());
  }

  private static String share(JsonNode share) {
    return share.isObject()
        ? String.format(
            Locale.ROOT,
            "%.2f (%.2f to %.2f)",
            share.path("expected").asDouble(),
            share.path("low").asDouble(),
            share.path("high").asDouble())
        : "unknown";
  }

  private void printExample(JsonNode pair) {
    long partners = pair.path("partners_of_a").asLong();
    terminal.line(
        String.format(
            Locale.ROOT,
            "  %.4f%s",
            pair.path("jaccard").asDouble(),
            partners > 1 ? ", one of the first record's " + Units.count(partners, "pair") : ""));
    for (String side : List.of("_a", "_b")) {
      JsonNode fields = pair.path("fields" + side);
      String text = fields.valueStream().map(JsonNode::asText).collect(Collectors.joining(" | "));
      terminal.line(
          "    %s %s: %s"
              .formatted(
                  pair.path("office" + side).asText(),
                  pair.path("id" + side).asText(),
                  fields.isNull() ? "(not available now)" : shortened(text)));
    }
  }

  private static String shortened(String text) {
    String line = text.replaceAll("\\s+", " ");
    return line.codePointCount(0, line.length()) <= CHARACTERS_OF_A_RECORD
        ? line
        : line.substring(0, line.offsetByCodePoints(0, CHARACTERS_OF_A_RECORD)) + "...";
  }

  private static void row(Table table, String name, JsonNode range, LongFunction<String> unit) {
    table.row(
        name,
        unit.apply(range.path("expected").asLong()),
        unit.apply(range.path("low").asLong()),
        unit.apply(range.path("high").asLong()));
  }

  private static String range(JsonNode range, LongFunction<String> unit) {
    long low = range.path("low").asLong();
    long high = range.path("high").asLong();
    String expected = unit.apply(range.path("expected").asLong());
    return low == high
        ? expected
        : "about %s (%s to %s)".formatted(expected, unit.apply(low), unit.apply(high));
  }

  private static String size(JsonNode size) {
    return Units.count(size.path("records").asLong(), "record")
        + " in "
        + Units.count(size.path("offices").asLong(), "office");
  }

  private static String count(JsonNode json, String field) {
    return Units.count(json.path(field).asLong());
  }
}
