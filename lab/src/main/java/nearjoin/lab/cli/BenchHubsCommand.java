package nearjoin.lab.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import nearjoin.cli.command.ExtensionCommand;
import nearjoin.cli.command.JsonOption;
import nearjoin.cli.text.Terminal;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.NodeConfig;
import nearjoin.config.Timing;
import nearjoin.join.signatures.runtime.LiveRules;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.lab.hubs.HubBench;
import nearjoin.lab.workload.Workload;
import nearjoin.net.transport.Address;
import nearjoin.net.transport.Peers;
import nearjoin.net.transport.TlsTransport;
import nearjoin.net.transport.Traffic;
import nearjoin.net.transport.Transport;
import nearjoin.results.ResultHeap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times the join on running hubs, at sizes for which there are no offices. */
@Command(
    name = "bench-hubs",
    description = "Time the join of generated signatures on running hubs, without offices.")
final class BenchHubsCommand extends ExtensionCommand {
  @Mixin JsonOption json;
  @Mixin WorkloadOptions options;

  @Option(
      names = "--as",
      required = true,
      paramLabel = "FILE",
      description =
          "The node.json of a stopped member at the hubs' site, whose place this command takes.")
  Path configFile = Path.of("");

  @Option(
      names = "--hub",
      required = true,
      paramLabel = "NAME=HOST:PORT",
      split = ",",
      description =
          "The hubs, with their peer addresses. Their cluster must start no run meanwhile.")
  Map<String, String> hubs = Map.of();

  @Option(
      names = "--times",
      paramLabel = "N",
      description =
          "Draw N signatures from each record's, which is far quicker than making records. Default: 1.")
  int times = 1;

  @Option(
      names = "--nights-only",
      description =
          "Store day 0 without joining it. Otherwise it takes about 20 bytes of this command's heap for each row.")
  boolean nightsOnly;

  @Override
  protected void run(Terminal terminal) throws Exception {
    if (times < 1) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "--times must be 1 or more; found " + times + ".");
    }
    Workload workload = options.workload();
    NodeConfig config = NodeConfig.read(configFile);
    Peers peers = new Peers();
    hubs.forEach((hub, address) -> peers.put(hub, Address.parse(address)));
    peers.setNeighbours(hubs.keySet());
    Traffic traffic = new Traffic();
    Path folder = Files.createTempDirectory("nearjoin-bench-hubs");
    List<HubBench.Day> days = new ArrayList<>();
    try (TlsTransport transport = config.openTransport(peers, traffic);
        HubBench bench =
            new HubBench(
                workload,
                times,
                contextOf(config, transport, folder),
                traffic,
                List.copyOf(hubs.keySet()),
                terminal::progress)) {
      if (nightsOnly) {
        terminal.progress("Storing day 0.");
        bench.loadJoined();
      }
      for (int day = nightsOnly ? 1 : 0; day <= workload.lastDay(); day++) {
        terminal.progress("Day " + day + ".");
        days.add(bench.play(day));
        terminal.progress(describe(days.getLast()));
      }
    } finally {
      Folders.delete(folder);
    }
    json.print(terminal, days, () -> days.forEach(day -> terminal.line(describe(day))));
    if (!days.stream().allMatch(HubBench.Day::isExact)) {
      throw new NearjoinException(ErrorCode.INTERNAL, "The hubs have missed planted pairs.");
    }
  }

  private static SignatureContext contextOf(NodeConfig config, Transport transport, Path folder) {
    return new SignatureContext(
        transport,
        _ -> {
          throw new NearjoinException(ErrorCode.NOT_FOUND, "A benchmark has no records.");
        },
        Disk.REAL,
        config.stamp(),
        folder,
        Timing.DEFAULT,
        0,
        1,
        new LiveRules(),
        ResultHeap.OF_THIS_NODE);
  }

  private static String describe(HubBench.Day day) {
    return String.format(
        Locale.ROOT,
        "Day %d: %,d new of %,d rows on %s. Store %.1f s, join %.1f s, upkeep %.1f s. %,d bytes, %,d crowded, %,d of %,d planted found.",
        day.day(),
        day.newRows(),
        day.rows(),
        day.hubs(),
        day.storeSeconds(),
        day.joinSeconds(),
        day.upkeepSeconds(),
        day.bytes(),
        day.crowded(),
        day.plantedFound(),
        day.planted());
  }
}
