package nearjoin.server.node.membership;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.NearjoinException;

/** Sends members the roster, or only its recent changes. */
public final class RosterDelivery implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(RosterDelivery.class.getName());

  private final VoterContext voter;
  private final Announcer announcer;

  /** A debt's number is the roster's version. */
  private record Rosters(VoterContext voter) implements Announcer.Topic {
    @Override
    public Map<String, Long> debts(RunLog log) {
      // Every voter follows the changes, so that it can send them as deltas once it leads.
      voter.rosters().see(log.read(LogState::roster));
      return log.read(
          state ->
              state.members().notTold().stream()
                  .collect(Collectors.toMap(member -> member, _ -> state.roster().version())));
    }

    @Override
    public Parallel.Asker<Nothing> beginRound() throws InterruptedException {
      Roster roster = voter.log().read(LogState::roster);
      Parallel.Asker<Nothing> sending =
          office -> voter.sendRoster(office, roster, voter.timing().briefPatience());
      // This node first, for it needs the address of an office that has just joined.
      Parallel.askEach(List.of(voter.self()), sending);
      return sending;
    }

    @Override
    public List<Entry> receipts(Map<String, Long> paid) {
      Map<Long, Set<String>> byVersion = new TreeMap<>();
      paid.forEach((member, it) -> byVersion.computeIfAbsent(it, _ -> new TreeSet<>()).add(member));
      return byVersion.entrySet().stream()
          .<Entry>map(it -> new Entry.RosterDelivered(it.getValue(), it.getKey()))
          .toList();
    }
  }

  public RosterDelivery(VoterContext voter) {
    this.voter = voter;
    announcer =
        new Announcer(
            voter.self() + " delivers the roster",
            new Rosters(voter),
            voter.timing(),
            () -> Optional.of(voter.log()));
  }

  /** Returns the absent offices. Each learns the news at its next contact with a voter. */
  Set<String> tell(Collection<String> offices) throws InterruptedException {
    Map<String, NearjoinException> failures =
        Parallel.askEach(offices, announcer.beginRound()).failures();
    announcer.logReceipts(voter.log());
    failures.forEach(
        (office, e) -> LOG.log(Level.INFO, "{0} is told later: {1}", office, e.getMessage()));
    return failures.keySet();
  }

  /** Returns once one of them has saved the roster, or all have failed to. */
  void tellAny(Collection<String> offices) throws InterruptedException {
    var _ = Parallel.askEachUntilAnswered(offices, Duration.ZERO, announcer.beginRound());
    announcer.logReceipts(voter.log());
  }

  /** In the background, for as long as this voter runs. */
  void tellLater(Collection<String> offices) {
    announcer.owe(offices);
  }

  /**
   * For an only voter that has restarted. Its log may have gone back, and before cluster version 4
   * it begins no epoch, which would have the offices lodge their positions again.
   */
  public void tellAllOnce() {
    announcer.oweAllIf(roster -> roster.clusterVersion() < Release.FOURTH_VERSION);
  }

  Set<String> notTold() {
    return voter.log().read(state -> state.members().notTold());
  }

  @Override
  public void close() {
    announcer.close();
  }
}
