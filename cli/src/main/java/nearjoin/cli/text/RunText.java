package nearjoin.cli.text;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Runs and their progress, for people. */
public final class RunText {
  private static final int NAMED_OFFICES = 5;

  private RunText() {}

  public static boolean isComplete(JsonNode run) {
    return run.path("state").asText().equals("complete");
  }

  public static String headline(JsonNode run) {
    String name = "Run " + run.path("run").asLong();
    return switch (run.path("state").asText()) {
      case "complete" ->
          "%s is complete: %s among %s, in %s."
              .formatted(
                  name,
                  Units.count(run.path("pairs").asLong(), "pair"),
                  Units.count(run.path("records").asLong(), "record"),
                  Units.seconds(run.path("seconds").asDouble()));
      case "failed" -> name + " failed: " + run.path("failure").asText();
      default -> name + " is " + run.path("state").asText() + ".";
    };
  }

  public static String bytesMoved(JsonNode run) {
    long moved = run.path("bytes_moved").asLong();
    long data = run.path("data_bytes").asLong();
    return "It moved %s, %s of the %s of data."
        .formatted(Units.bytes(moved), Units.percent(moved, data), Units.bytes(data));
  }

  /** Each rule moves signatures of its own, so a tenth of the data is no budget for them. */
  public static String movedSoFar(JsonNode status) {
    String moved =
        "  moved %s so far".formatted(Units.bytes(status.at("/progress/bytes_moved").asLong()));
    return status.at("/newest_run/rules").isEmpty()
        ? moved + ", of a budget of " + Units.bytes(status.path("budget_bytes").asLong())
        : moved;
  }

  public static void print(Terminal terminal, JsonNode run) {
    terminal.line(headline(run));
    if (!isComplete(run)) {
      return;
    }
    if (run.has("base")) {
      terminal.line(
          "Since run %s: %s new, %s gone."
              .formatted(run.path("base"), count(run, "new_pairs"), count(run, "gone_pairs")));
    }
    if (run.path("pairs").asLong() > 0) {
      terminal.line("The largest cluster has " + count(run, "largest_cluster") + " records.");
    }
    run.path("losses").forEach(loss -> terminal.line(loss(loss)));
    InputText.ofRun(run).forEach(terminal::line);
    terminal.line(bytesMoved(run));
    printPhases(terminal, run);
    printOtherBytes(terminal, run);
  }

  public static String loss(JsonNode loss) {
    return "Accepted loss: %s gave up every write after %s, the last known being %s, at %s: %s"
        .formatted(
            loss.path("office").asText(),
            count(loss, "surviving_sequence"),
            count(loss, "logged_sequence"),
            time(loss.path("accepted_at")),
            loss.path("reason").asText());
  }

  /** The phase, then a line for each of the first offices that it waits for. */
  public static List<String> progress(JsonNode progress) {
    List<String> lines = new ArrayList<>();
    lines.add("Run " + progress.path("run") + ": " + progress.path("phase").asText());
    if (!progress.path("detail").asText().isEmpty()) {
      lines.add("  " + progress.path("detail").asText());
    }
    JsonNode awaited = progress.path("awaited");
    awaited
        .valueStream()
        .limit(NAMED_OFFICES)
        .map(
            office ->
                "  waiting for %s since %s: %s"
                    .formatted(
                        office.path("office").asText(),
                        time(office.path("since")),
                        office.path("reason").asText()))
        .forEach(lines::add);
    if (awaited.size() > NAMED_OFFICES) {
      lines.add("  and for " + (awaited.size() - NAMED_OFFICES) + " more");
    }
    return lines;
  }

  public static String time(JsonNode instant) {
    return Instant.parse(instant.asText()).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  private static void printPhases(Terminal terminal, JsonNode run) {
    long moved = run.path("bytes_moved").asLong();
    Table table = new Table("", "PHASE", "BYTES", "SHARE");
    run.path("bytes_by_phase")
        .propertyStream()
        .filter(phase -> phase.getValue().asLong() > 0)
        .sorted(Comparator.comparingLong(phase -> -phase.getValue().asLong()))
        .forEach(
            phase -> {
              long bytes = phase.getValue().asLong();
              table.row("", phase.getKey(), Units.bytes(bytes), Units.percent(bytes, moved));
            });
    if (moved > 0) {
      table.print(terminal);
    }
  }

  private static void printOtherBytes(Terminal terminal, JsonNode run) {
    run.path("bytes_by_node")
        .propertyStream()
        .map(node -> Map.entry(node.getKey(), bothWays(node.getValue())))
        .max(Map.Entry.comparingByValue())
        .ifPresent(
            busiest ->
                terminal.line(
                    "The busiest link, %s, carried %s."
                        .formatted(busiest.getKey(), Units.bytes(busiest.getValue()))));
    terminal.line(
        "Outside this run, since the last result: %s by failed runs, %s between runs."
            .formatted(
                Units.bytes(run.path("failed_runs_bytes").asLong()),
                Units.bytes(run.path("other_bytes").asLong())));
  }

  private static long bothWays(JsonNode link) {
    return link.path("sent").asLong() + link.path("received").asLong();
  }

  private static String count(JsonNode object, String field) {
    return Units.count(object.path(field).asLong());
  }
}
