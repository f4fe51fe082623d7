package nearjoin.lab.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import nearjoin.cli.command.ClusterOptions;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.command.ExtensionCommand;
import nearjoin.cli.command.JsonOption;
import nearjoin.cli.records.FileOptionsMixin;
import nearjoin.cli.runs.CompleteRunOption;
import nearjoin.cli.text.RunText;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.client.RunsClient;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.lab.oracle.Batch;
import nearjoin.lab.oracle.Exactness;
import nearjoin.lab.oracle.LoadedFolders;
import nearjoin.lab.oracle.PlantedPairs;
import nearjoin.lab.oracle.PublishedPairs;
import nearjoin.lab.oracle.RuleOracles;
import nearjoin.lab.workload.Workload;
import nearjoin.records.tokens.MatchSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Compares a published run with the oracle. */
@Command(
    name = "verify",
    description =
        "Join the records again on this machine, and compare. Exits 10 if a run is wrong.")
final class VerifyCommand extends ExtensionCommand {
  @Mixin ClusterOptions cluster;
  @Mixin JsonOption json;

  @Parameters(paramLabel = "FOLDER", description = "All that were loaded before the run, in order.")
  List<Path> folders = List.of();

  @Mixin CompleteRunOption which;

  @Option(
      names = "--planted",
      description = "Check only that every planted pair is found, which needs little memory.")
  boolean planted;

  @Mixin FileOptionsMixin files;

  @ArgGroup(exclusive = false, heading = "Instead of folders, the options of generate:%n")
  @Nullable WorkloadOptions generated;

  @Override
  protected void run(Terminal terminal) throws Exception {
    try (ClusterClient client = cluster.client()) {
      run(terminal, client);
    }
  }

  private void run(Terminal terminal, ClusterClient client)
      throws IOException, InterruptedException {
    if (planted) {
      checkPlanted(terminal, client);
    } else {
      checkAll(terminal, client);
    }
  }

  private void checkPlanted(Terminal terminal, ClusterClient client)
      throws IOException, InterruptedException {
    if (generated == null || !folders.isEmpty()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "--planted needs --records and --offices, and no folder.");
    }
    JsonNode run = completeRun(client);
    PlantedPairs.Report sum = new PlantedPairs.Report(0, 0, 0, List.of());
    for (MatchSettings rule : RunsClient.settingsOf(run).byRule()) {
      var check = new PlantedPairs(generated.workload(), rule);
      Target pairs =
          Target.of("pairs")
              .with("run", run.path("run").asLong())
              .with("rule", rule.rule().isEmpty() ? null : rule.rule())
              .with("max_size", check.largestCluster());
      sum = sum.plus(check.check(PublishedPairs.of(client, pairs, terminal::progress)));
    }
    PlantedPairs.Report report = sum;
    json.print(terminal, report, () -> ExactnessText.print(terminal, report));
    exitWith(report.missing() == 0 ? ExitCode.OK : ExitCode.CHECK_FAILED);
  }

  private void checkAll(Terminal terminal, ClusterClient client)
      throws IOException, InterruptedException {
    List<Batch> input = input();
    JsonNode run = completeRun(client);
    terminal.progress("Reading the records.");
    var oracle = RuleOracles.of(input, RunsClient.settingsOf(run));
    if (oracle.records() != run.path("records").asLong()) {
      terminal.progress(
          "The run has %s records, but this input has %s. Is it what was loaded?"
              .formatted(Units.count(run.path("records").asLong()), Units.count(oracle.records())));
    }
    PublishedPairs published =
        PublishedPairs.of(client, run.path("run").asLong(), terminal::progress);
    Exactness exactness = Exactness.of(oracle, published);
    ObjectNode report = Json.MAPPER.valueToTree(exactness);
    report.set("run", run.path("run"));
    json.print(terminal, report, () -> ExactnessText.print(terminal, exactness));
    exitWith(exactness.exact() ? ExitCode.OK : ExitCode.CHECK_FAILED);
  }

  private List<Batch> input() throws IOException {
    if (folders.isEmpty() == (generated == null)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "Name the folders that were loaded, or else --records and --offices.");
    }
    if (generated == null) {
      return LoadedFolders.batches(folders, files.options());
    }
    Workload workload = generated.workload();
    return Batch.of(workload, workload.lastDay());
  }

  private JsonNode completeRun(ClusterClient client) throws InterruptedException {
    JsonNode run =
        client.voters().get(Target.of("runs", which.number == null ? "latest" : which.number));
    if (!RunText.isComplete(run)) {
      throw new NearjoinException(ErrorCode.NOT_FOUND, RunText.headline(run));
    }
    return run;
  }
}
