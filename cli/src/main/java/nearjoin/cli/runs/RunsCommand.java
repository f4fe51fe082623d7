package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.RunText;
import nearjoin.cli.text.Table;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Past and present runs. */
@Command(
    name = "runs",
    description = "List the latest runs, or watch or cancel one.",
    subcommands = {RunsCommand.Watch.class, RunsCommand.Cancel.class})
public final class RunsCommand extends ClusterCall {
  @Option(names = "--limit", paramLabel = "N", description = "How many to list. Default: 20.")
  @Nullable Integer limit;

  @Override
  public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
    JsonNode answer = client.voters().get(Target.of("runs").with("limit", limit));
    Table table = new Table("RUN", "STATE", "REQUESTED", "TOOK", "PAIRS", "MOVED", "NOTE");
    answer.path("runs").forEach(run -> addRow(table, run));
    json.print(terminal, answer, () -> table.print(terminal));
  }

  private static void addRow(Table table, JsonNode run) {
    boolean complete = RunText.isComplete(run);
    long moved = run.path("bytes_moved").asLong();
    table.row(
        run.path("run"),
        run.path("state").asText(),
        RunText.time(run.path("requested_at")),
        run.has("seconds") ? Units.seconds(run.path("seconds").asDouble()) : "-",
        complete ? Units.count(run.path("pairs").asLong()) : "-",
        complete ? Units.bytes(moved) : "-",
        complete
            ? Units.percent(moved, run.path("data_bytes").asLong()) + " of the data"
            : run.path("failure").asText());
  }

  @Command(name = "watch", description = "Wait for a run's end, if need be, and print its report.")
  static final class Watch extends ClusterCall {
    @Parameters(paramLabel = "RUN", description = "The run's number.")
    long run;

    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      exitWith(RunCommand.follow(terminal, client, run, json));
    }
  }

  @Command(name = "cancel", description = "Fail a run that is not finished.")
  static final class Cancel extends ClusterCall {
    @Parameters(paramLabel = "RUN", description = "The run's number.")
    long run;

    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      JsonNode after = client.voters().send("POST", Target.of("runs", run, "cancel"), Map.of());
      if (RunText.isComplete(after)) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT, "Run " + run + " is already complete, and stays published.");
      }
      json.print(terminal, after, () -> terminal.line(RunText.headline(after)));
    }
  }
}
