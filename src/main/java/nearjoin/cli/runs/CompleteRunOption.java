package nearjoin.cli.runs;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which complete run a command reads. */
public class CompleteRunOption {
  @Option(names = "--run", paramLabel = "N", description = "A complete run. Default: the latest.")
  public @Nullable Long number;
}
