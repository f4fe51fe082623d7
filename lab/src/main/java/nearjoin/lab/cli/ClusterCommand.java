package nearjoin.lab.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import nearjoin.cli.command.ExtensionCommand;
import nearjoin.cli.command.JsonOption;
import nearjoin.cli.text.ReviewLink;
import nearjoin.cli.text.Terminal;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.ClusterAccess;
import nearjoin.lab.local.LocalCluster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Starts and stops a cluster that lives in one folder. */
@Command(
    name = "cluster",
    description = "Start or stop a local cluster, with one process a node.",
    subcommands = {ClusterCommand.Up.class, ClusterCommand.Down.class})
final class ClusterCommand {
  private ClusterCommand() {}

  @Command(
      name = "up",
      sortOptions = false,
      description =
          "Make a cluster in DIR and start it, or start those of its nodes that are down.",
      footer =
          """

        The options shape a new cluster, and an existing one keeps its own. If all its voters
        have lost their run logs, this exits 5: run `voter restore`. Nodes listen on loopback,
        on two blocks of ports. Under a --heap-mb of 512, offices do without the optimising
        compiler.

        A link's rate covers a node's traffic with other sites, in each direction, with packet
        headers but without acknowledgements. Loss, full queues and TCP's slow start are not
        imitated, and the API is not slowed. scripts/bench-link compares this with the
        kernel's shaping.\
        """)
  static final class Up extends ExtensionCommand {
    private static final Set<String> ON_EVERY_START =
        Set.of("--offices", "--offices-from", "--host", "--no-wait", "--json");

    @Parameters(paramLabel = "DIR", description = "The cluster's folder.")
    Path folder;

    @Mixin PlanOptions plan;

    @Option(names = "--host", description = "Start only this host's share of a spread cluster.")
    @Nullable String host;

    @Option(names = "--no-wait", description = "Return once the nodes listen, ready or not.")
    boolean noWait;

    @Mixin JsonOption json;

    @Override
    protected void run(Terminal terminal) throws IOException, InterruptedException {
      LocalCluster cluster = openOrCreate(terminal);
      List<String> offices = share(cluster);
      cluster.up(offices, !noWait, terminal::progress);
      List<String> hubs = cluster.hubs();
      Map<String, Object> report =
          Map.of(
              "offices",
              offices.stream().filter(it -> !hubs.contains(it)).toList(),
              "hubs",
              offices.stream().filter(hubs::contains).toList(),
              "first_peer_port",
              cluster.ports().base(),
              "last_peer_port",
              cluster.ports().lastPeerPort());
      String text =
          offices.isEmpty()
              ? "Copy %s to each host, and run there: nearjoin cluster up DIR --host HOST"
                  .formatted(folder)
              : "Nodes %s in %s: %d."
                  .formatted(noWait ? "started" : "ready", folder, offices.size());
      ClusterAccess access = ClusterAccess.read(folder);
      Optional<URI> voter =
          access.voters().stream()
              .filter(offices::contains)
              .findFirst()
              .map(it -> access.nodes().get(it));
      json.print(
          terminal,
          report,
          () -> {
            terminal.line(text);
            voter.map(ReviewLink::line).ifPresent(terminal::line);
          });
    }

    private LocalCluster openOrCreate(Terminal terminal) throws IOException {
      if (!LocalCluster.exists(folder)) {
        return LocalCluster.create(folder, plan.plan());
      }
      LocalCluster cluster = LocalCluster.open(folder);
      if (plan.namesOffices() && !cluster.offices().containsAll(plan.plan().offices())) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            folder + " holds a cluster with other offices. Add one with `nearjoin office join`.");
      }
      if (spec.commandLine().getParseResult().matchedOptions().stream()
          .anyMatch(option -> !ON_EVERY_START.contains(option.longestName()))) {
        terminal.progress(folder + " exists, and keeps the settings that it was made with.");
      }
      return cluster;
    }

    private List<String> share(LocalCluster cluster) {
      if (host == null) {
        return cluster.isOnLoopback() ? cluster.offices() : List.of();
      }
      if (cluster.officesOn(host).isEmpty()) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT, "No office of " + folder + " is on the host " + host + ".");
      }
      return cluster.officesOn(host);
    }
  }

  @Command(name = "down", description = "Stop the cluster's nodes on this machine. All files stay.")
  static final class Down extends ExtensionCommand {
    @Parameters(paramLabel = "DIR", description = "The cluster's folder.")
    Path folder;

    @Mixin JsonOption json;

    @Override
    protected void run(Terminal terminal) throws IOException, InterruptedException {
      int stopped = LocalCluster.open(folder).down();
      json.print(
          terminal,
          Map.of("stopped", stopped),
          () -> terminal.line("Nodes stopped: " + stopped + "."));
    }
  }
}
