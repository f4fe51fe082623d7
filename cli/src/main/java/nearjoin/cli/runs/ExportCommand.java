package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import nearjoin.cli.command.ClusterOptions;
import nearjoin.cli.command.Subcommand;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Copies one of the auditors' exports to standard output. */
@Command(
    name = "export",
    description =
        "Write a worklist, the verdicts, the findings, the entities or the gone pairs as a table.",
    footer =
        """

        CSV is UTF-8 with a byte order mark, guarded as by `pairs` into a file. Entities have
        exact ids where `pairs` has: in a pipe, and under --format csv.

        Verdicts and findings are filtered by their cluster, but --office is a finding's own.
        Findings whose pair has gone go by the cluster that was confirmed, and have no kind or score.
        Entities go by their own offices and size, and otherwise by any of their clusters.

        A gone pair's "why" is the first that applies of office_retired, rule_changed,
        settings_changed, records_lost, deleted, column_lost and corrected. It is
        corrected_or_deleted while the record's office does not answer.\
        """)
public final class ExportCommand extends Subcommand {
  @Parameters(
      paramLabel = "WHAT",
      description =
          "worklist, verdicts, findings, entities, or gone: the pairs that are gone, and why.")
  String content;

  @Mixin ClusterOptions cluster;
  @Mixin RunOption run;
  @Mixin SelectionOptions selection;

  @Option(
      names = "--fields",
      paramLabel = "FIELD,...",
      description = "A worklist's fields of both records.")
  @Nullable String fields;

  @Option(names = "--fixed", description = "Short for --state fixed.")
  boolean fixed;

  @Option(
      names = "--state",
      paramLabel = "STATE",
      description =
          "Which findings: confirmed (the default), reopened, fixed, unpaired (no longer paired, with the cause) or pending.")
  @Nullable String state;

  @Option(names = "--conflict", description = "Only the entities that are in conflict.")
  boolean conflict;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "csv, guarded, or jsonl with exact text.")
  @Nullable String format;

  @Override
  public void execute(Terminal terminal) throws IOException, InterruptedException {
    try (ClusterClient client = cluster.client()) {
      String cursor = null;
      if (content.equals("entities")) {
        // The table must be of the run that the cursor is of.
        JsonNode list =
            client.voters().get(run.target("entities", client, terminal).with("limit", 0));
        run.number = list.path("run").asLong();
        cursor = list.path("cursor").asText();
      }
      // As for `pairs`: a pipe is read by a program, which needs exact ids.
      boolean exact = content.equals("entities") && !terminal.outIsFile();
      Target target =
          selection
              .addTo(run.target("exports", client, terminal))
              .with("content", content)
              .with("fields", fields)
              .with("state", state == null && fixed ? "fixed" : state)
              .with("conflict", conflict ? true : null)
              .with("format", format == null && exact ? "csv" : format);
      try (InputStream table = client.voters().stream(target)) {
        table.transferTo(terminal.out());
      }
      if (cursor != null) {
        ChangesCommand.tellCursor(cursor, terminal);
      }
    }
  }
}
