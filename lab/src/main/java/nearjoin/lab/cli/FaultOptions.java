package nearjoin.lab.cli;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import nearjoin.lab.bench.Faults;
import nearjoin.lab.bench.Faults.DropOuts;
import nearjoin.lab.bench.Faults.Role;
import nearjoin.lab.bench.Faults.StrikePlan;
import nearjoin.lab.bench.Faults.Way;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench} that take nodes away during runs. */
final class FaultOptions {
  @Option(
      names = "--strike",
      paramLabel = "SHARE",
      description = "Strike the leader, an owner and others up to this share, such as 0.05.")
  @Nullable Double share;

  @Option(
      names = "--kill",
      paramLabel = "ROLE",
      split = ",",
      description = "Strike only these in each run: leader, owner, office.")
  Set<Role> roles = Set.of();

  @Option(
      names = "--strike-by",
      paramLabel = "WAY",
      split = ",",
      description =
          "kill (the default), pause, or cut: drop the node's packets. Days take several in turn.")
  List<Way> ways = List.of(Way.KILL);

  @Option(
      names = "--strike-after",
      paramLabel = "TIME",
      split = ",",
      description =
          "How far into the run to strike, at the earliest. Days take several in turn. Default: 2s.")
  List<Duration> after = List.of(Duration.ofSeconds(2));

  @Option(
      names = "--strike-for",
      paramLabel = "TIME",
      description = "How long struck nodes stay down. Default: 10s.")
  Duration downtime = Duration.ofSeconds(10);

  @Option(
      names = "--drop-out",
      paramLabel = "SHARE",
      description = "Keep this share of the nodes cut off, drawn anew as they come back.")
  @Nullable Double dropOutShare;

  @Option(
      names = "--drop-out-for",
      paramLabel = "TIME",
      description = "The mean length of those outages. Default: 60s.")
  Duration meanDropOut = Duration.ofSeconds(60);

  @Option(
      names = "--away",
      paramLabel = "N",
      description = "Cut off so many offices that own nothing, until the interim result is there.")
  int away;

  @Option(
      names = "--faults-from",
      paramLabel = "DAY",
      description = "Leave the runs of earlier days alone. Default: 0.")
  int firstDay;

  Faults faults() {
    return new Faults(
        firstDay,
        share == null && roles.isEmpty() ? List.of() : strikes(),
        dropOutShare == null ? null : new DropOuts(dropOutShare, meanDropOut),
        away);
  }

  private List<StrikePlan> strikes() {
    Set<Role> aimedAt = roles.isEmpty() ? Set.of(Role.LEADER, Role.OWNER) : roles;
    return IntStream.range(0, ways.size() * after.size())
        .mapToObj(
            day ->
                new StrikePlan(
                    aimedAt,
                    ways.get(day % ways.size()),
                    share == null ? 0 : share,
                    after.get(day % after.size()),
                    downtime))
        .toList();
  }
}
