package nearjoin.cluster.log.ratis;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;
import org.jspecify.annotations.Nullable;

/** Asks the other voters what the {@link RecoveryProtocol} needs to know after a start. */
final class CatchUp {
  private final Transport transport;
  private final Timing timing;
  private final Supplier<Roster> roster;
  private final RatisServer server;
  private final RecoveryProtocol recovery;
  private final HistoryCheck history;
  private final int step = Roster.randomStep();
  private volatile boolean undisputed;
  private volatile boolean mayBegin;
  private volatile @Nullable String whyEmpty;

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

  /** Names this start in a {@link Entry.NoteRestarts}. */
  int step() {
    return step;
  }

  /** Present if the last round found no entry, and could not begin a log. */
  Optional<String> whyEmpty() {
    return Optional.ofNullable(whyEmpty);
  }

  /**
   * Lets a round of empty voters count. Nothing on their disks tells the first day from the loss of
   * all disks, so only an operator's act does this, and it ends with the process.
   */
  void letBegin() {
    mayBegin = true;
  }

  /** Whether no voter holds an entry. Throws if none that answers does, and some are silent. */
  boolean areAllEmpty() throws InterruptedException {
    Set<String> voters = voters();
    Map<String, PeerLogStatus> logs = Parallel.askEach(voters, this::statusOf).answers();
    if (holdNothing(logs) && logs.size() < voters.size()) {
      throw new NearjoinException(ErrorCode.NOT_READY, awaitedByEmpty(voters, logs));
    }
    return holdNothing(logs);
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

  /** For a voter that has applied its barrier, and does not serve yet. */
  LogPosition commitAtLeader(Entry entry) throws InterruptedException {
    String leader =
        server
            .leader()
            .orElseThrow(() -> new NearjoinException(ErrorCode.NOT_READY, "There is no leader."));
    return RaftRoutes.SUBMIT.ask(transport, leader, entry, timing.briefPatience());
  }

  private Set<String> voters() {
    Set<String> voters = new TreeSet<>(roster.get().voters());
    voters.addAll(server.voters());
    voters.add(transport.self());
    return voters;
  }

  private Optional<String> findLeader() throws InterruptedException {
    Set<String> voters = voters();
    Map<String, PeerLogStatus> logs = Parallel.askEach(voters, this::statusOf).answers();
    boolean waits = holdNothing(logs) && !(mayBegin && logs.size() == voters.size());
    whyEmpty = waits ? awaitedByEmpty(voters, logs) : null;
    Optional<Map.Entry<String, PeerLogStatus>> leader =
        logs.entrySet().stream()
            .filter(voter -> voter.getValue().leads())
            .max(Comparator.comparingLong(voter -> voter.getValue().term()));
    if (!logs.containsKey(transport.self())) {
      throw new NearjoinException(ErrorCode.NOT_READY, "It is opening or closing its run log.");
    } else if (waits) {
      return Optional.empty();
    } else if (leader.isPresent() && history.isForeignTo(leader.get().getValue(), logs)) {
      // The commit proves that a majority holds the leader's log.
      barrierAt(leader.get().getKey());
      throw history.diverge("This run log has nothing in common with the leader's.");
    }
    history.requireOneHistory(logs, roster.get().voters().size());
    long holders = logs.values().stream().filter(log -> !log.holdsNothing()).count();
    undisputed = 2 * holders > roster.get().voters().size();
    if (recovery.wouldStartWithMost(logs)
        && roster.get().clusterVersion() >= Release.FIFTH_VERSION) {
      // Before this voter makes a quorum with one that ran on, which would answer at once.
      for (String voter : logs.keySet()) {
        RaftRoutes.WARN.ask(transport, voter, step, timing.briefPatience());
      }
    }
    Optional<String> doubt = recovery.heard(logs);
    if (doubt.isEmpty() && recovery.floor().isEmpty()) {
      // At once, for the leader may need this voter to commit anything.
      return findLeader();
    }
    server.enterEpochOf(recovery.term());
    if (leader.isEmpty() && doubt.isPresent()) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "Its disk may be old, there is no leader, and %s. Bring the other voters back with their disks; if those are lost for good, trust this voter."
              .formatted(doubt.get()));
    }
    return leader.map(Map.Entry::getKey);
  }

  private static boolean holdNothing(Map<String, PeerLogStatus> logs) {
    return logs.values().stream().allMatch(PeerLogStatus::holdsNothing);
  }

  private static String awaitedByEmpty(Set<String> voters, Map<String, PeerLogStatus> logs) {
    List<String> silent = voters.stream().filter(voter -> !logs.containsKey(voter)).toList();
    return silent.isEmpty()
        ? RunLog.UNFOUNDED
        : "It has no run log, and waits for all voters to start: it has not heard from %s."
            .formatted(String.join(", ", silent));
  }

  private PeerLogStatus statusOf(String voter) throws InterruptedException {
    return RaftRoutes.STATUS.ask(transport, voter, NOTHING, timing.briefPatience());
  }

  private LogPosition barrierAt(String leader) throws InterruptedException {
    return RaftRoutes.SUBMIT.ask(transport, leader, new Entry.Barrier(), timing.briefPatience());
  }
}
