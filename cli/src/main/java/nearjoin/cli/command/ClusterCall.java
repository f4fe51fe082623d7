package nearjoin.cli.command;

import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import picocli.CommandLine.Mixin;

/** A command that calls a cluster's API, and can print its answer as JSON. */
public abstract class ClusterCall extends Subcommand {
  @Mixin public ClusterOptions cluster;
  @Mixin public JsonOption json;

  public abstract void execute(Terminal terminal, ClusterClient client) throws Exception;

  @Override
  public final void execute(Terminal terminal) throws Exception {
    try (ClusterClient client = cluster.client()) {
      execute(terminal, client);
    }
  }
}
