package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.UUID;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.command.JsonOption;
import nearjoin.cli.text.RunText;
import nearjoin.cli.text.RunWatcher;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Starts a run, or finds one again, and waits for its end. */
@Command(name = "run", description = "Find all pairs, and wait. Exits 0 only for a complete run.")
public final class RunCommand extends ClusterCall {
  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      description = "Fail the run after this long, such as 10m. Default: the cluster's setting.")
  @Nullable Duration deadline;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "Your name for the run. The same key finds that run again, and starts none.")
  @Nullable String key;

  @Override
  public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
    String name = key == null ? UUID.randomUUID().toString() : key;
    long number = client.runs().start(name, deadline);
    terminal.progress(
        "Waiting for run %d. Ctrl-C does not stop it, and `nearjoin runs watch %d` finds it again."
            .formatted(number, number));
    exitWith(follow(terminal, client, number, json));
  }

  /** Waits for a run and prints it. Returns the exit code. */
  static int follow(Terminal terminal, ClusterClient client, long number, JsonOption json)
      throws InterruptedException {
    JsonNode run = client.runs().await(number, new RunWatcher(terminal));
    if (RunText.isComplete(run)) {
      json.print(terminal, run, () -> RunText.print(terminal, run));
      return ExitCode.OK;
    }
    terminal.progress(RunText.headline(run));
    json.print(terminal, run, () -> {});
    return ExitCode.RUN_FAILED;
  }
}
