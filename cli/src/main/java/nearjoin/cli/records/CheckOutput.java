package nearjoin.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.text.Terminal;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.Score;
import nearjoin.results.query.PairFormat;

/** Prints the answers to checks as they come, and in the end what they lack. */
final class CheckOutput {
  private static final int MOST_IDS_NAMED = 5;
  private static final String CUT = "The answer is cut, since too many records are alike.";

  private final Terminal terminal;
  private final PairFormat format;
  private final Set<String> runs = new LinkedHashSet<>();
  private final Map<String, Affected> shortfalls = new LinkedHashMap<>();
  private boolean withRule;
  private boolean guarded;
  private boolean anyUncompared;

  /** The records whose answers have the same shortfall. */
  private static final class Affected {
    final List<String> firstIds = new ArrayList<>();
    long count;
  }

  /** As JSON Lines, it prints each record's whole answer. As CSV, it prints each partner. */
  CheckOutput(Terminal terminal, PairFormat format) {
    this.terminal = terminal;
    this.format = format;
  }

  void add(JsonNode result) {
    if (format != PairFormat.JSONL) {
      beginTable(!result.path("rules").isEmpty());
    }
    runs.add("run %s (%s)".formatted(result.path("run"), result.path("state").asText()));
    for (JsonNode answer : result.path("answers")) {
      String id = answer.path("id").asText();
      if (format == PairFormat.JSONL) {
        ObjectNode line = answer.deepCopy();
        List.of("run", "state").forEach(name -> line.set(name, result.path(name)));
        terminal.line(line.toString());
      } else {
        answer.path("partners").forEach(it -> terminal.rawLine(row(id, it).getBytes(UTF_8)));
      }
      answer.path("missing").forEach(missing -> note(describe(missing), id));
      if (answer.path("cut").asBoolean()) {
        note(CUT, id);
      }
      if (!answer.path("compared").asBoolean(true)) {
        anyUncompared = true;
        note(whyUncompared(answer), id);
      }
    }
  }

  /** Returns the exit code. */
  int finish() {
    terminal.flush();
    if (guarded) {
      terminal
          .err()
          .println(
              "An apostrophe precedes the ids that a spreadsheet would run. --raw leaves it out.");
    }
    terminal
        .err()
        .println(
            (shortfalls.isEmpty() ? "Whole" : "NOT WHOLE")
                + ", as of "
                + String.join(" and then ", runs)
                + ".");
    shortfalls.forEach(
        (what, records) -> {
          long more = records.count - records.firstIds.size();
          String ids =
              String.join(", ", records.firstIds) + (more > 0 ? " and " + more + " more" : "");
          terminal.err().println("For " + ids + ": " + what);
        });
    if (shortfalls.isEmpty()) {
      return ExitCode.OK;
    } else if (anyUncompared) {
      return ExitCode.BAD_INPUT;
    }
    return shortfalls.keySet().equals(Set.of(CUT)) ? ExitCode.OVER_LIMIT : ExitCode.UNAVAILABLE;
  }

  private void beginTable(boolean hasRules) {
    if (runs.isEmpty()) {
      withRule = hasRules;
      terminal.line("id,office,partner,overlap,union,jaccard" + (withRule ? ",rule" : ""));
    } else if (hasRules && !withRule) {
      throw new NearjoinException(
          ErrorCode.SUPERSEDED, "A run with rules has ended meanwhile. Repeat the check.");
    }
  }

  private String row(String id, JsonNode partner) {
    Score score = new Score(partner.path("overlap").asInt(), partner.path("union").asInt());
    return String.join(
            ",",
            cell(id),
            partner.path("office").asText(),
            cell(partner.path("id").asText()),
            score.overlap() + "," + score.union() + "," + score.jaccard())
        + (withRule ? "," + format.cell(partner.path("rule").asText()) : "");
  }

  private String cell(String id) {
    String cell = format.cell(id);
    guarded |= !cell.equals(PairFormat.CSV.cell(id));
    return cell;
  }

  private static String describe(JsonNode missing) {
    String where =
        missing.has("cell")
            ? "cell " + missing.path("cell")
            : missing.path("office").asText("any office");
    String rule = missing.has("rule") ? " under " + missing.path("rule").asText() : "";
    return "Partners in %s may be missing%s. %s"
        .formatted(where, rule, missing.path("reason").asText());
  }

  private static String whyUncompared(JsonNode answer) {
    StringBuilder why = new StringBuilder("No rule could compare the record.");
    for (JsonNode skipped : answer.path("skipped")) {
      why.append(skipped.has("rule") ? " Under " + skipped.path("rule").asText() + ": " : " ")
          .append(skipped.path("reason").asText());
    }
    return why.toString();
  }

  private void note(String shortfall, String id) {
    Affected records = shortfalls.computeIfAbsent(shortfall, _ -> new Affected());
    if (records.count++ < MOST_IDS_NAMED) {
      records.firstIds.add(id);
    }
  }
}
