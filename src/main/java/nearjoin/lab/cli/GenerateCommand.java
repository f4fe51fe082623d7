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
@Command(name = "generate", description = "Write synthetic land records, as folders for load.")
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
