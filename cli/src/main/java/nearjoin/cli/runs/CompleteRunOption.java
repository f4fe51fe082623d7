package nearjoin.cli.runs;

import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which complete run a command reads. */
public class CompleteRunOption {
  @Option(names = "--run", paramLabel = "N", description = "A complete run. Default: the latest.")
  public @Nullable Long number;

  boolean isInterim() {
    return false;
  }

  Target target(String resource, ClusterClient client, Terminal terminal)
      throws InterruptedException {
    return Target.of(resource).with("run", number);
  }
}
