package nearjoin.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import nearjoin.cli.command.ExtensionCommand;
import nearjoin.cli.command.JsonOption;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.lab.workload.DayFolders;
import nearjoin.lab.workload.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Writes a synthetic workload to files. */
@Command(
    name = "generate",
    description = "Write synthetic land records, as folders for load.",
    footer = {
      "",
      "The same options always give the same bytes. Records are deeds, parcels and owners"
          + " of about 620 bytes and 70 tokens, with standard text and names that follow Zipf"
          + " laws. The profiles are:",
      "",
      "- regional: Counties, towns, postcodes and notaries belong to offices.",
      "- sparse-ids: A record has only one or two identifiers.",
      "- national: Places come from the whole country.",
      "- dense: There are 21 more short codes in the same bytes.",
      "- storm: Adds up to 50,000 exact copies of one deed, and as many drifting copies"
          + " of another.",
      "- tabular: Rows of one assessor's table, with 41 columns of a few values each.",
      "- mixed: Records have 8 to 500 tokens, and many share long passages.",
      "- clusters: Five records in seven are copies of 200 deeds.",
      "- zipf: There is no structure, only 55 to 105 draws from 10 million words.",
      "- owners: Short records of persons and firms in six layouts, with relatives,"
          + " twins, moves, slips, gaps and placeholders. A tenth are owners of another office"
          + " too, and same-owners.csv lists them.",
      "",
      "The main kinds of day are:",
      "",
      "- ordinary: 1.25%% of the records change: 80%% adds, 15%% corrections and 5%%"
          + " deletions.",
      "- drift: From this day on, new records share one word that was never seen before.",
      "- notice: Likewise, with thirty words.",
      "- ageing: A hundred such days make five times the records. New ones have the day's"
          + " dates, and a reference whose series changes every 15 days. Every fourth day brings"
          + " a clause of 8 to 24 words, most of them new, which a tenth to a half of the new"
          + " records carry for eight days."
    })
final class GenerateCommand extends ExtensionCommand {
  @Parameters(paramLabel = "FOLDER", description = "New or empty. Gets day-0, day-1, ...")
  Path folder;

  @Mixin WorkloadOptions options;
  @Mixin JsonOption json;

  @Override
  protected void run(Terminal terminal) throws IOException {
    Workload workload = options.workload();
    DayFolders.write(workload, folder, terminal::progress);
    String summary =
        "Wrote %s records of %s offices, and %d days of changes, to %s."
            .formatted(
                Units.count(options.records),
                Units.count(options.offices),
                workload.lastDay(),
                folder);
    json.print(
        terminal,
        Map.of("folder", folder.toString(), "workload", workload.spec()),
        () -> terminal.line(summary));
  }
}
