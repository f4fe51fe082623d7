package nearjoin.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import nearjoin.cli.command.CommandGroup;
import nearjoin.cli.command.LabExtension;
import nearjoin.cli.command.LocalNodes;
import nearjoin.lab.local.LocalCluster;

/** The lab's part of the command line. */
public final class Lab implements LabExtension {
  @Override
  public CommandGroup firstCommands() {
    return CommandGroup.of("Trying it on one machine", DemoCommand.class, ClusterCommand.class);
  }

  @Override
  public CommandGroup lastCommands() {
    return CommandGroup.of(
        "Benchmarks",
        GenerateCommand.class,
        FeedCommand.class,
        VerifyCommand.class,
        BenchCommand.class,
        BenchHubsCommand.class,
        BenchChecksCommand.class);
  }

  @Override
  public Optional<LocalNodes> open(Path folder) throws IOException {
    return LocalCluster.exists(folder) ? Optional.of(LocalCluster.open(folder)) : Optional.empty();
  }
}
