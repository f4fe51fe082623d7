package nearjoin.cluster.log.ratis;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.System.Logger.Level;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Reconciliation;
import nearjoin.cluster.log.Reconciliation.Donor;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.StateDigest;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;

/** A voter's part in a {@link Reconciliation}: as the one that differs, as leader or as donor. */
final class Reconciler implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Reconciler.class.getName());

  private final Transport transport;
  private final Timing timing;
  private final RatisServer server;
  private final LogStateMachine machine;
  private final Log log;
  private final BackgroundTask task;

  /** The way into the log, for a voter that may not answer anyone yet. */
  interface Log {
    boolean hasCaughtUp();

    void submitAnyway(Entry entry) throws InterruptedException;

    void append(Entry entry) throws InterruptedException;

    void awaitApplied(long index) throws InterruptedException;
  }

  /**
   * What speaks for a voter's state.
   *
   * @param authority see {@link StateDigest#ofAuthority}
   */
  record Standing(
      @JsonProperty("authority") long authority,
      @JsonProperty("latestRun") long latestRun,
      @JsonProperty("newestRuns") long sumOfKeptRuns,
      @JsonProperty("verdicts") long verdicts) {
    static Standing of(LogState state) {
      return new Standing(
          StateDigest.ofAuthority(state),
          state.runs().latestComplete().map(RunReport::run).orElse(0L),
          state.runs().kept().stream().mapToLong(RunReport::run).sum(),
          state.verdictLog().head().serial());
    }
  }

  Reconciler(
      Transport transport, Timing timing, RatisServer server, LogStateMachine machine, Log log) {
    this.transport = transport;
    this.timing = timing;
    this.server = server;
    this.machine = machine;
    this.log = log;
    RaftRoutes.STANDING.serve(
        transport,
        (_, index) -> {
          log.awaitApplied(index);
          return machine.read(Standing::of);
        });
    task = new BackgroundTask(transport.self() + " keeps the voters agreed", timing, this::step);
  }

  void start() {
    task.start();
  }

  @Override
  public void close() {
    task.close();
  }

  /**
   * No revocation that most voters have may be undone. Among their states, the best has the newest
   * results. Verdicts count least, since the others' are added afterwards.
   */
  static String best(Map<String, Standing> standings, String leader) {
    List<Long> authorities = standings.values().stream().map(Standing::authority).toList();
    Standing leaders = standings.get(leader);
    Comparator<Standing> better =
        Comparator.<Standing>comparingInt(it -> Collections.frequency(authorities, it.authority()))
            .thenComparing(it -> leaders != null && it.authority() == leaders.authority())
            .thenComparingLong(Standing::latestRun)
            .thenComparingLong(Standing::sumOfKeptRuns)
            .thenComparingLong(Standing::verdicts);
    return Collections.max(
            standings.entrySet(),
            Map.Entry.<String, Standing>comparingByValue(better)
                .thenComparing(it -> it.getKey().equals(leader)))
        .getKey();
  }

  private boolean step() throws InterruptedException {
    if (!log.hasCaughtUp()) {
      return false;
    } else if (machine.read(state -> state.reconciliation().isUnderWay())) {
      if (server.leads()) {
        nameDonor();
      }
      donateIfNamed();
    } else if (machine.differs()) {
      log.submitAnyway(new Entry.Reconcile(null));
    }
    return false;
  }

  /** A donor that falls silent is replaced. */
  private void nameDonor() throws InterruptedException {
    long index = machine.lastEntryIndex();
    List<String> voters = server.voters();
    Map<String, Standing> standings =
        Parallel.askEach(
                voters,
                voter -> RaftRoutes.STANDING.ask(transport, voter, index, timing.patience()))
            .answers();
    if (machine.read(
        state ->
            !state.reconciliation().isUnderWay()
                || donorOf(state).filter(it -> standings.containsKey(it.voter())).isPresent())) {
      return;
    } else if (2 * standings.size() <= voters.size()) {
      throw new NearjoinException(ErrorCode.NOT_READY, "Too few voters have shown their states.");
    }
    String donor = best(standings, transport.self());
    LOG.log(Level.WARNING, "The voters'' states differ. All adopt that of {0}.", donor);
    log.append(new Entry.Reconcile(new Donor(donor, ThreadLocalRandom.current().nextLong())));
  }

  private void donateIfNamed() throws InterruptedException {
    for (Entry part : machine.read(this::donation)) {
      log.submitAnyway(part);
    }
  }

  private List<Entry.Adopt> donation(LogState state) {
    return donorOf(state).filter(it -> it.voter().equals(transport.self())).stream()
        .flatMap(
            self ->
                Entry.Restore.partsOf(ControlCodec.encode(state), System.currentTimeMillis())
                    .stream()
                    .map(part -> new Entry.Adopt(self, part)))
        .toList();
  }

  private static Optional<Donor> donorOf(LogState state) {
    return state.reconciliation().donor();
  }
}
