package nearjoin.cluster.log.ratis;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Roster;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;

/** Asks the other voters what the {@link RecoveryProtocol} needs to know after a start. */
final class CatchUp {
  private final Transport transport;
  private final Timing timing;
  private final Supplier<Roster> roster;
  private final RatisServer server;
  private final RecoveryProtocol recovery;
  private final HistoryCheck history;
  private volatile boolean undisputed;

  CatchUp(
      Transport transport,
      Timing timing,
      Supplier<Roster> roster,
      RatisServer server,
      RecoveryProtocol recovery,
      HistoryCheck history) {
    this.transport = transport;
    this.timing = timing;
    this.roster = roster;
    this.server = server;
    this.recovery = recovery;
    this.history = history;
  }

  /** Whether most voters hold this log's history. Silent ones may hold another cluster's. */
  boolean isUndisputed() {
    return undisputed;
  }

  /** Has a leader commit an entry, and returns its place. Empty while there is no leader. */
  Optional<LogPosition> commitBarrier() throws InterruptedException {
    Optional<String> followed = recovery.floor().flatMap(_ -> server.leader());
    Optional<String> leader = followed.isPresent() ? followed : findLeader();
    if (leader.isEmpty()) {
      return Optional.empty();
    }
    LogPosition barrier = barrierAt(leader.get());
    recovery.committed(barrier);
    return Optional.of(barrier);
  }

  private Optional<String> findLeader() throws InterruptedException {
    Set<String> voters = new TreeSet<>(roster.get().voters());
    voters.addAll(server.voters());
    voters.add(transport.self());
    Map<String, PeerLogStatus> logs = Parallel.askEach(voters, this::statusOf).answers();
    Optional<Map.Entry<String, PeerLogStatus>> leader =
        logs.entrySet().stream()
            .filter(voter -> voter.getValue().leads())
            .max(Comparator.comparingLong(voter -> voter.getValue().term()));
    if (!logs.containsKey(transport.self())) {
      throw new NearjoinException(ErrorCode.NOT_READY, "It is opening or closing its run log.");
    } else if (leader.isPresent() && history.isForeignTo(leader.get().getValue(), logs)) {
      // The commit proves that a majority holds the leader's log.
      barrierAt(leader.get().getKey());
      throw history.diverge("This run log has nothing in common with the leader's.");
    }
    history.requireOneHistory(logs, roster.get().voters().size());
    long holders = logs.values().stream().filter(log -> !log.holdsNothing()).count();
    undisputed = 2 * holders > roster.get().voters().size();
    Optional<String> doubt = recovery.heard(logs);
    if (doubt.isEmpty() && recovery.floor().isEmpty()) {
      // At once, for the leader may need this voter to commit anything.
      return findLeader();
    }
    server.enterEpochOf(recovery.term());
    if (leader.isEmpty() && doubt.isPresent()) {
      throw new NearjoinException(ErrorCode.NOT_READY, advice(doubt.get(), logs));
    }
    return leader.map(Map.Entry::getKey);
  }

  private static String advice(String doubt, Map<String, PeerLogStatus> logs) {
    return logs.values().stream().allMatch(PeerLogStatus::looksNew)
        ? "It waits for all voters to start: %s.".formatted(doubt)
        : "Its disk may be old, there is no leader, and %s. Bring the other voters back; if they are lost for good, trust this voter."
            .formatted(doubt);
  }

  private PeerLogStatus statusOf(String voter) throws InterruptedException {
    return RaftRoutes.STATUS.ask(transport, voter, NOTHING, timing.briefPatience());
  }

  private LogPosition barrierAt(String leader) throws InterruptedException {
    return RaftRoutes.SUBMIT.ask(transport, leader, new Entry.Barrier(), timing.briefPatience());
  }
}
