package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Locale;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.common.json.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Has a voter check a published run on a sample. */
@Command(
    name = "audit",
    description = "Check a run on random records, by a plain scan. Exits 10 if it is wrong.",
    footer =
        """

        If n records agree, under about 3/n of all have wrong partners, with 95%% confidence.
        Most have no partner, so the report also gives that bound among those that do. As many
        published pairs are scored again. A fault in the store or tokeniser is not seen.

        Each office receives about 150 bytes for a sampled record of 40 words. It reads its
        records once for each half million tokens of the sample, or more often if the voter
        has under 192 MB of heap.

        An office is left out if it has retired, is silent for 30 seconds, or no longer keeps
        its records as of the cutoff. The report names it, and the command exits 5 if the others
        agree.\
        """)
public final class AuditCommand extends ClusterCall {
  @Mixin CompleteRunOption which;

  @Option(names = "--sample", paramLabel = "N", description = "Up to 10000. Default: 1000.")
  @Nullable Integer sample;

  @Option(names = "--seed", paramLabel = "N", description = "Draw an earlier audit's sample again.")
  @Nullable Long seed;

  @Override
  public void execute(Terminal terminal, ClusterClient client) throws Exception {
    ObjectNode request =
        Json.object()
            .put("run", which.number)
            .put("sample", sample)
            .put("seed", seed)
            .put("partial", true);
    JsonNode report = OfficeScan.await("audits", request, terminal, client);
    json.print(terminal, report, () -> print(terminal, report));
    int ifAgreeing = report.path("unchecked").isEmpty() ? ExitCode.OK : ExitCode.UNAVAILABLE;
    exitWith(report.path("agrees").asBoolean() ? ifAgreeing : ExitCode.CHECK_FAILED);
  }

  private static void print(Terminal terminal, JsonNode report) {
    boolean agrees = report.path("agrees").asBoolean();
    JsonNode unchecked = report.path("unchecked");
    String scope = unchecked.isEmpty() ? "" : " among the offices that answered";
    terminal.line(
        agrees
            ? "Run " + report.path("run") + " agrees with the sample" + scope + "."
            : "Run %s is WRONG. Disagreements: %s."
                .formatted(report.path("run"), count(report, "disagreement_count")));
    report.path("disagreements").forEach(line -> terminal.line("  " + line.asText()));
    for (JsonNode office : unchecked) {
      terminal.line(
          "NOT CHECKED: %s. %s"
              .formatted(office.path("office").asText(), office.path("reason").asText()));
    }
    terminal.line(
        "Drew %s of %s records, with seed %s. A scan found partners for %s of them, in %s pairs."
            .formatted(
                count(report, "sampled"),
                count(report, "records"),
                report.path("seed"),
                count(report, "sampled_with_partners"),
                count(report, "pairs_compared")));
    terminal.line("Scored %s published pairs again.".formatted(count(report, "pairs_rescored")));
    if (agrees
        && unchecked.isEmpty()
        && report.path("sampled").asLong() < report.path("records").asLong()) {
      terminal.line(
          "With 95%% confidence, under %s of all records have wrong partners, and under %s of those with partners lack one."
              .formatted(
                  percent(report.path("wrong_records_bound").asDouble()),
                  percent(report.path("miss_rate_bound").asDouble())));
    }
    long bytes = report.path("bytes_moved").asLong();
    terminal.line(
        "Moved %s, %s of the data, in %s."
            .formatted(
                Units.bytes(bytes),
                percent((double) bytes / Math.max(1, report.path("data_bytes").asLong())),
                Units.seconds(report.path("seconds").asDouble())));
  }

  private static String count(JsonNode report, String field) {
    return Units.count(report.path(field).asLong());
  }

  private static String percent(double share) {
    return String.format(Locale.ROOT, "%.2f%%", 100 * share);
  }
}
