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
import java.util.stream.Collectors;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.Score;
import nearjoin.results.query.PairFormat;

/** Prints the answers to checks as they come, and in the end what they lack. */
final class CheckOutput {
  private static final int MOST_IDS_NAMED = 5;
  private static final String CUT = "The answer is cut, since too many records are alike.";
  private static final String RESPELT = "'%s' was respelt or left out, as in the office's records.";
  private static final String READ_IN_SEVERAL_WAYS =
      "'%s' was respelt or left out. The office's records were read in several ways, so each was searched.";

  private final Terminal terminal;
  private final PairFormat format;
  private final Set<String> runs = new LinkedHashSet<>();
  private final Map<String, Affected> shortfalls = new LinkedHashMap<>();
  private final Map<String, Long> behind = new LinkedHashMap<>();

  /** What the reader should know, although the answer may be whole. */
  private final Map<String, Affected> remarks = new LinkedHashMap<>();

  private long records;
  private long partners;
  private boolean withRule;
  private boolean guarded;
  private boolean anyToMend;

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
    for (JsonNode office : result.path("behind")) {
      behind.putIfAbsent(office.path("office").asText(), office.path("run").asLong());
    }
    for (JsonNode answer : result.path("answers")) {
      String id = answer.path("id").asText();
      if (format == PairFormat.JSONL) {
        ObjectNode line = answer.deepCopy();
        List.of("run", "state", "behind").forEach(name -> line.set(name, result.path(name)));
        terminal.line(line.toString());
      } else {
        answer.path("partners").forEach(it -> terminal.rawLine(row(id, it).getBytes(UTF_8)));
      }
      records++;
      partners +=
          answer
              .path("partners")
              .valueStream()
              .map(it -> List.of(it.get("office"), it.get("id")))
              .distinct()
              .count();
      noteShortfalls(answer, id);
      noteRemarks(answer, id);
    }
  }

  private void noteShortfalls(JsonNode answer, String id) {
    answer.path("missing").forEach(missing -> note(shortfalls, describe(missing), id));
    if (answer.path("cut").asBoolean()) {
      note(shortfalls, CUT, id);
    }
    boolean compared = answer.path("compared").asBoolean(true);
    anyToMend |= !compared || answer.path("misread").asBoolean();
    if (!compared) {
      note(shortfalls, whyUncompared(answer), id);
    }
  }

  private void noteRemarks(JsonNode answer, String id) {
    if (answer.path("compared").asBoolean()) {
      for (JsonNode skipped : answer.path("skipped")) {
        String rule = skipped.path("rule").asText();
        note(
            remarks,
            "Not compared under %s. %s".formatted(rule, skipped.path("reason").asText()),
            id);
      }
    }
    if (!answer.path("misread").asBoolean()) {
      answer
          .path("unknown_fields")
          .forEach(it -> note(remarks, "The office has no field '%s'.".formatted(it.asText()), id));
    }
    String respelt = answer.path("readings").asInt() > 1 ? READ_IN_SEVERAL_WAYS : RESPELT;
    answer.path("respelt_fields").forEach(it -> note(remarks, respelt.formatted(it.asText()), id));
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
                + ". %s for %s."
                    .formatted(Units.count(partners, "partner"), Units.count(records, "record")));
    if (!behind.isEmpty()) {
      terminal.err().println(describeBehind());
    }
    shortfalls.forEach(this::print);
    remarks.forEach(this::print);
    if (shortfalls.isEmpty()) {
      return ExitCode.OK;
    } else if (anyToMend) {
      return ExitCode.BAD_INPUT;
    }
    return shortfalls.keySet().equals(Set.of(CUT)) ? ExitCode.OVER_LIMIT : ExitCode.UNAVAILABLE;
  }

  private void print(String what, Affected affected) {
    long more = affected.count - affected.firstIds.size();
    String ids = String.join(", ", affected.firstIds) + (more > 0 ? " and " + more + " more" : "");
    terminal.err().println("For " + ids + ": " + what);
  }

  private String describeBehind() {
    int more = behind.size() - MOST_IDS_NAMED;
    return behind.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .limit(MOST_IDS_NAMED)
        .map(it -> "%s (run %d)".formatted(it.getKey(), it.getValue()))
        .collect(
            Collectors.joining(
                ", ",
                "Offices that count as of an earlier run: ",
                more > 0 ? " and %d more, which --json names.".formatted(more) : "."));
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

  private static void note(Map<String, Affected> notes, String what, String id) {
    Affected records = notes.computeIfAbsent(what, _ -> new Affected());
    if (records.count++ < MOST_IDS_NAMED) {
      records.firstIds.add(id);
    }
  }
}
