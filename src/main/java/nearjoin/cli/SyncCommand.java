package nearjoin.cli;

import java.io.IOException;
import java.time.Duration;
import nearjoin.client.ClusterClient;
import nearjoin.client.OfficeClient;
import nearjoin.client.sync.Pass;
import nearjoin.client.sync.Source;
import nearjoin.client.sync.SyncPlan;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one pass of a sync, or one after another. */
@Command(
    name = "sync",
    description = "Keep an office's records equal to a database table or query.")
final class SyncCommand extends Subcommand {
  @Option(names = "--office", required = true, paramLabel = "NAME", description = "Whose records.")
  String office;

  @Option(
      names = "--every",
      paramLabel = "TIME",
      description = "Go on for ever, with this pause between passes, such as 15m.")
  @Nullable Duration pause;

  @Option(names = "--dry-run", description = "Count the differences, and change nothing.")
  boolean dryRun;

  @Option(names = "--force", description = "Allow one pass to delete or replace most records.")
  boolean force;

  @Mixin SourceOptions rows;
  @Mixin ClusterOptions cluster;
  @Mixin JsonOption json;

  @Override
  void execute(Terminal terminal) throws IOException, InterruptedException {
    if (force && pause != null) {
      // In a service's command line it would lift the guard at every restart.
      throw new NearjoinException(ErrorCode.BAD_INPUT, "--force is for one pass, without --every.");
    }
    Source source = rows.source();
    try (ClusterClient client = cluster.client()) {
      OfficeClient target = client.office(office);
      runPass(new Pass(source, target), terminal);
      // Only the first pass may end the command: its failure is most likely a mistake in the
      // options.
      while (pause != null) {
        Thread.sleep(pause);
        try {
          runPass(new Pass(source, target), terminal);
        } catch (NearjoinException e) {
          ("This pass failed. " + e.getMessage()).lines().forEach(terminal::progress);
        }
      }
    }
  }

  private void runPass(Pass pass, Terminal terminal) throws IOException, InterruptedException {
    Pass.Outcome outcome;
    try (var _ = new Ticker(terminal, () -> describe(pass.progress()))) {
      outcome = pass.run(dryRun ? Pass.Mode.DRY_RUN : force ? Pass.Mode.FORCED : Pass.Mode.GUARDED);
    }
    outcome.messages().forEach(terminal::progress);
    json.print(terminal, outcome, () -> terminal.line(describe(outcome)));
    terminal.flush();
    exitWith(outcome.skipped() == 0 ? ExitCode.OK : ExitCode.BAD_INPUT);
  }

  private static String describe(Pass.Progress progress) {
    return "Syncing: %s records listed, %s rows compared, %s changes saved"
        .formatted(
            Units.count(progress.listed()),
            Units.count(progress.rows()),
            Units.count(progress.saved()));
  }

  private String describe(Pass.Outcome outcome) {
    return "%s: %s read, %s added, %s changed, %s deleted, %s skipped.%s"
        .formatted(
            office,
            Units.count(outcome.rows()),
            Units.count(outcome.plan().added()),
            Units.count(outcome.plan().changed()),
            Units.count(outcome.plan().deleted()),
            Units.count(outcome.skipped()),
            dryRun ? dryRunNotice(outcome.plan()) : "");
  }

  private static String dryRunNotice(SyncPlan plan) {
    return " Dry run: nothing was saved." + (plan.isDrastic() ? " It would need --force." : "");
  }
}
