package nearjoin.lab.cli;

import java.time.Duration;
import java.util.Set;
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
      description = "kill (the default), pause, or cut: drop the node's packets.")
  Way way = Way.KILL;

  @Option(
      names = "--strike-after",
      paramLabel = "TIME",
      description = "How far into the run to strike, at the earliest. Default: 2s.")
  Duration after = Duration.ofSeconds(2);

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
        share == null && roles.isEmpty() ? null : strike(),
        dropOutShare == null ? null : new DropOuts(dropOutShare, meanDropOut),
        away);
  }

  private StrikePlan strike() {
    Set<Role> aimedAt = roles.isEmpty() ? Set.of(Role.LEADER, Role.OWNER) : roles;
    return new StrikePlan(aimedAt, way, share == null ? 0 : share, after, downtime);
  }
}
