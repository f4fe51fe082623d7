package nearjoin.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import nearjoin.config.BootstrapConfig;

/** A local cluster's files and processes, as far as the product's own commands touch them. */
public interface LocalNodes {
  /** All its nodes, the hubs too. */
  List<String> offices();

  List<String> hubs();

  Path configFile(String office);

  /** The office's process, if it runs on this machine. */
  Optional<Long> pid(String office) throws IOException;

  /** Starts these nodes if they are down, and returns when they are ready, or else listening. */
  void up(List<String> offices, boolean awaitReady, Consumer<String> progress)
      throws IOException, InterruptedException;

  /**
   * Gives one more office or hub its files, like those of the last one, or finds that it has them.
   * The caller then tells the voters of it, and starts it.
   */
  BootstrapConfig.Member add(String office, boolean hub);

  /** Has later commands ask these voters first. */
  void noteVoters(List<String> voters);

  /** Stops a retired office, and starts it no more. Its files stay. */
  void remove(String office) throws IOException, InterruptedException;
}
