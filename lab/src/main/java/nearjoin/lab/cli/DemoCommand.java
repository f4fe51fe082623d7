package nearjoin.lab.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.command.ExtensionCommand;
import nearjoin.cli.command.JsonOption;
import nearjoin.cli.text.ReviewLink;
import nearjoin.cli.text.RunText;
import nearjoin.cli.text.RunWatcher;
import nearjoin.cli.text.Table;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Ticker;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.client.ingest.Loader;
import nearjoin.client.ingest.OfficeLoad;
import nearjoin.client.ingest.RecordFolder;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.config.ClusterAccess;
import nearjoin.config.NodeConfig;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import nearjoin.lab.workload.DayFolders;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The whole job on a small, temporary cluster of real processes. */
@Command(
    name = "demo",
    description = "Start ten nodes, load generated records, find the pairs, and clean up.")
final class DemoCommand extends ExtensionCommand {
  private static final int OFFICES = 10;
  private static final int SHOWN_PAIRS = 5;
  private static final int PROMISED_FROM_RECORDS_AN_OFFICE = 50_000;
  private static final long SEED = 1;

  @Option(names = "--records", paramLabel = "N", description = "How many. Default: 100000.")
  int records = 100_000;

  @Option(
      names = "--serve",
      description = "Keep the cluster up, with its review page, until Ctrl-C.")
  boolean serve;

  @Option(names = "--base-port", paramLabel = "P", description = "Default: the first free ports.")
  @Nullable Integer basePort;

  @Mixin JsonOption json;

  @Override
  protected void run(Terminal terminal) throws IOException, InterruptedException {
    Workload workload = new Workload(WorkloadSpec.of(records, OFFICES, Profile.REGIONAL, SEED));
    try (ScratchCluster cluster = new ScratchCluster()) {
      terminal.progress(
          "Starting " + OFFICES + " offices, one process each, in " + cluster.folder());
      cluster.up(LocalPlan.of(workload.offices()).basePort(basePort), terminal::progress);
      try (ClusterClient client = ClusterClient.of(cluster.folder())) {
        load(terminal, client, workload, cluster.folder().resolve("generated"));
        runAndShow(terminal, client);
        if (!json.wanted) {
          MisspeltOwner.show(
              workload.offices(), cluster.folder().resolve("owners"), client, terminal);
        }
      }
      if (serve) {
        serve(terminal, cluster.folder());
      }
    }
    terminal.progress("Stopped the nodes and removed their files.");
  }

  private void load(Terminal terminal, ClusterClient client, Workload workload, Path folder)
      throws IOException, InterruptedException {
    terminal.progress("Generating and loading " + Units.count(records) + " land records");
    DayFolders.write(workload, folder, _ -> {});
    load(terminal, client, folder.resolve("day-0"));
  }

  static void load(Terminal terminal, ClusterClient client, Path folder)
      throws IOException, InterruptedException {
    Loader loader = new Loader(client, FileOptions.DEFAULT);
    try (var _ = new Ticker(terminal, () -> "  " + Units.count(loader.saved()) + " saved")) {
      for (OfficeLoad load : loader.load(RecordFolder.scan(folder))) {
        if (load.error() != null) {
          throw new NearjoinException(load.error(), String.join("\n", load.messages()));
        }
      }
    }
  }

  private void runAndShow(Terminal terminal, ClusterClient client)
      throws IOException, InterruptedException {
    terminal.progress("Finding every cross-office pair with a Jaccard similarity of 0.8 or more");
    JsonNode run = client.runs().await(client.runs().start("demo", null), new RunWatcher(terminal));
    if (!RunText.isComplete(run)) {
      exitWith(ExitCode.RUN_FAILED);
    }
    if (json.wanted) {
      terminal.json(run);
      return;
    }
    if (run.path("pairs").asLong() > 0) {
      showPairs(terminal, client);
    }
    RunText.print(terminal, run);
    if (records < OFFICES * PROMISED_FROM_RECORDS_AN_OFFICE) {
      terminal.line("");
      terminal.line(
          "Fixed costs, such as handshakes and the sample, weigh more on so small a data set.");
      terminal.line(
          "The promise of under 10% applies from 50,000 records an office: try --records 500000.");
    }
    terminal.flush();
  }

  private static void showPairs(Terminal terminal, ClusterClient client)
      throws IOException, InterruptedException {
    Table table = new Table("OFFICE", "RECORD", "OFFICE", "RECORD", "SHARED WORDS", "JACCARD");
    try (InputStream lines = client.voters().stream(Target.of("pairs").with("format", "jsonl"));
        MappingIterator<JsonNode> pairs = Json.MAPPER.readerFor(JsonNode.class).readValues(lines)) {
      for (int shown = 0; shown < SHOWN_PAIRS && pairs.hasNext(); shown++) {
        JsonNode pair = pairs.next();
        table.row(
            pair.path("office_a").asText(),
            pair.path("id_a").asText(),
            pair.path("office_b").asText(),
            pair.path("id_b").asText(),
            pair.path("overlap") + " of " + pair.path("union"),
            String.format(Locale.ROOT, "%.4f", pair.path("jaccard").asDouble()));
      }
    }
    terminal.line("");
    terminal.line("Some of the pairs:");
    table.print(terminal);
    terminal.line("");
  }

  private static void serve(Terminal terminal, Path folder)
      throws IOException, InterruptedException {
    ClusterAccess access = ClusterAccess.read(folder);
    String voter = access.voters().getFirst();
    Path credentials = NodeConfig.read(LocalCluster.open(folder).configFile(voter)).credentials();
    String secret = CredentialFile.add(credentials, new Credential("demo", Role.AUDITOR, null));
    terminal.progress("");
    terminal.progress(
        ReviewLink.line(Objects.requireNonNull(access.nodes().get(voter)))
            + "#credential="
            + secret);
    terminal.progress("From another terminal: ./nearjoin status --cluster " + folder);
    terminal.progress("Ctrl-C stops the nodes and removes their files.");
    Thread.sleep(Long.MAX_VALUE);
  }
}
