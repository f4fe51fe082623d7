package nearjoin.cluster.log.ratis;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogSizes;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;

/**
 * The run log on Ratis.
 *
 * <p>A read is confirmed by committing an empty entry. Ratis's own linearizable read skips the
 * quorum when the commit index has not moved, and so trusts a cut-off leader to step down in time.
 */
public final class RatisRunLog implements RunLog {
  private static final Call<Nothing, PeerLogStatus> STANDING =
      new Call<>(5, RaftRoutes.PHASE, Nothing.class, PeerLogStatus.class);
  private static final Call<Entry, LogPosition> SUBMIT =
      new Call<>(6, RaftRoutes.PHASE, Entry.class, LogPosition.class);

  private final Transport transport;
  private final Timing timing;
  private final Supplier<Roster> roster;
  private final RecoveryProtocol admission = new RecoveryProtocol();
  private final LogStateMachine machine = new LogStateMachine(Disk.REAL);
  private final Quiescence lull;
  private final RatisServer server;
  private final BackgroundTask catchUp;
  private volatile boolean caughtUp;

  /**
   * @param founders the voters in this node's configuration
   * @param roster the newest that this node knows
   */
  public RatisRunLog(
      Path folder,
      Transport transport,
      List<String> founders,
      Supplier<Roster> roster,
      Timing timing,
      LogSizes sizes) {
    this.transport = transport;
    this.timing = timing;
    this.roster = roster;
    lull = new Quiescence(timing, () -> machine.read(state -> state.runs().unfinished().isEmpty()));
    boolean replicated = roster.get().voters().size() > 1;
    LogFolder disk = new LogFolder(folder);
    try {
      server =
          new RatisServer(
              transport.self(),
              founders.contains(transport.self()) ? founders : List.of(),
              RatisSettings.of(folder, timing, sizes, replicated),
              new RaftLink(transport, admission, lull, timing),
              machine,
              timing.leaderWait());
    } catch (IOException | RuntimeException e) {
      if (e instanceof NearjoinException known && known.code() == ErrorCode.UNSUPPORTED_VERSION) {
        throw known;
      }
      String remedy = replicated && disk.setAside() ? " It is set aside, to catch up anew." : "";
      throw new NearjoinException(
          ErrorCode.DAMAGED,
          "Cannot open the run log in %s: %s.%s".formatted(folder, e, remedy),
          e);
    }
    STANDING.serve(transport, (_, _) -> server.standing(disk.wasSetAside()));
    SUBMIT.serve(transport, this::commitFor);
    catchUp = new BackgroundTask(transport.self() + " catches up", timing, this::tryToCatchUp);
    catchUp.start();
  }

  @Override
  public <T> T read(Function<LogState, T> reader) {
    return machine.read(reader);
  }

  @Override
  public void append(Entry entry) throws InterruptedException {
    commit(entry);
  }

  @Override
  public void submit(Entry entry) throws InterruptedException {
    awaitApplied(Retry.within(timing, () -> submitTo(requireLeader(), entry)).index());
  }

  @Override
  public long applied() {
    return machine.lastEntryIndex();
  }

  @Override
  public void awaitApplied(long index) throws InterruptedException {
    if (!machine.awaitApplied(index, timing.patience())) {
      throw new NearjoinException(
          ErrorCode.NOT_READY, transport.self() + " is still catching up with the run log.");
    }
  }

  @Override
  public boolean leads() {
    return server.leads();
  }

  @Override
  public String requireLeader() {
    lull.end();
    Optional<String> leader = obstacle().isEmpty() ? server.leader() : Optional.empty();
    return leader.orElseThrow(
        () ->
            new NearjoinException(
                ErrorCode.NOT_READY,
                transport.self() + " has no quorum." + obstacle().map(" "::concat).orElse("")));
  }

  @Override
  public boolean alive() {
    return server.alive();
  }

  @Override
  public Optional<String> whyHalted() {
    return machine.whyHalted();
  }

  @Override
  public Optional<String> obstacle() {
    if (whyHalted().isPresent()) {
      return whyHalted();
    }
    return caughtUp && read(LogState::founded)
        ? Optional.empty()
        : Optional.ofNullable(catchUp.trouble()).or(() -> Optional.of("It waits for a leader."));
  }

  @Override
  public void trustDisk() {
    if (!caughtUp) {
      admission.trust();
      catchUp.wake();
    }
  }

  @Override
  public Set<String> voters() {
    return Set.copyOf(server.voters());
  }

  @Override
  public void setVoters(Set<String> voters) throws InterruptedException {
    server.setVoters(voters);
  }

  @Override
  public void handOverTo(String successor) throws InterruptedException {
    server.handOverTo(successor);
  }

  @Override
  public void close() {
    catchUp.close();
    server.close();
  }

  private LogPosition commit(Entry entry) throws InterruptedException {
    byte[] bytes = ControlCodec.encode(entry);
    if (bytes.length > RatisSettings.MAX_ENTRY_BYTES) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "A run log entry has at most %d bytes; found %d."
              .formatted(RatisSettings.MAX_ENTRY_BYTES, bytes.length));
    }
    // Once committed, an entry that is too large to read would stop every voter.
    var _ = ControlCodec.decode(bytes, Entry.class);
    LogStateMachine.Receipt receipt =
        ControlCodec.decode(server.write(bytes), LogStateMachine.Receipt.class);
    if (receipt.refusal() != null) {
      throw new NearjoinException(receipt.refusal(), receipt.reason());
    }
    return receipt.place();
  }

  private LogPosition commitFor(String voter, Entry entry) throws InterruptedException {
    server.giveUpLeadIfNeglecting(voter);
    return commit(entry);
  }

  private LogPosition submitTo(String leader, Entry entry) throws InterruptedException {
    return SUBMIT.ask(transport, leader, entry, timing.briefPatience());
  }

  private boolean tryToCatchUp() throws InterruptedException {
    Optional<String> followed = admission.floor().flatMap(_ -> server.leader());
    Optional<String> leader = followed.isPresent() ? followed : canvass();
    if (leader.isPresent()) {
      LogPosition barrier = submitTo(leader.get(), new Entry.Barrier());
      admission.committed(barrier);
      awaitApplied(barrier.index());
      caughtUp = true;
    }
    return leader.isPresent();
  }

  /** Asks every other voter where it stands, and returns one that claims to lead. */
  private Optional<String> canvass() throws InterruptedException {
    Set<String> voters = new TreeSet<>(roster.get().voters());
    voters.addAll(server.voters());
    voters.add(transport.self());
    Map<String, PeerLogStatus> standings =
        Parallel.askEach(
                voters, voter -> STANDING.ask(transport, voter, NOTHING, timing.briefPatience()))
            .answers();
    Optional<String> doubt = admission.heard(standings);
    if (doubt.isEmpty() && admission.floor().isEmpty()) {
      // At once, for the leader may need this voter to commit anything.
      return canvass();
    }
    Optional<String> leader =
        standings.entrySet().stream()
            .filter(voter -> voter.getValue().leads())
            .max(Comparator.comparingLong(voter -> voter.getValue().term()))
            .map(Map.Entry::getKey);
    if (leader.isEmpty() && doubt.isPresent()) {
      String why =
          standings.values().stream().allMatch(PeerLogStatus::looksNew)
              ? "It waits for all voters to start: %s.".formatted(doubt.get())
              : "Its disk may be old, there is no leader, and %s. Bring the other voters back; if they are lost for good, trust this voter."
                  .formatted(doubt.get());
      throw new NearjoinException(ErrorCode.NOT_READY, why);
    }
    return leader;
  }
}
