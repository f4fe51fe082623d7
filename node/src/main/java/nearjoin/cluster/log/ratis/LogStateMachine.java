package nearjoin.cluster.log.ratis;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogSizes;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.StateMark;
import nearjoin.common.codec.Hashes;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Applies committed entries to a {@link LogState}, and takes and loads snapshots of it. */
final class LogStateMachine extends BaseStateMachine {
  private final Disk disk;
  private final Object writingSnapshot = new Object();
  private final StateMachineFiles files;
  private final Agreement agreement = new Agreement();
  private final AtomicLong bytesUntilSnapshot = new AtomicLong();
  private final Set<Integer> notedRestarts = ConcurrentHashMap.newKeySet();
  private LogState state = new LogState();
  private boolean comparing;
  private LogPosition lastEntry = LogPosition.NONE;
  private volatile boolean logFailed;
  private volatile @Nullable String whyHalted;

  /** Set once it has halted, or a snapshot could not be read. Nothing after it is applied. */
  private volatile @Nullable String whyStuck;

  private volatile @Nullable Thread loader;
  private volatile long lastEntryIndex = -1;

  /** Where an entry was logged, and why it changed nothing if the state refused it. */
  record Receipt(
      @JsonProperty("place") LogPosition place,
      @JsonProperty("refusal") @Nullable ErrorCode refusal,
      @JsonProperty("reason") String reason) {}

  /**
   * @param disk must lie over the real one, to which Ratis writes by itself
   */
  LogStateMachine(Disk disk) {
    this.disk = disk;
    files = new StateMachineFiles(disk);
  }

  Disk disk() {
    return disk;
  }

  boolean hasLogFailed() {
    return logFailed;
  }

  /**
   * Present from the first entry that cannot be read, or that shows this state not to be the
   * leader's. The state stays as it was before that.
   */
  Optional<String> whyHalted() {
    return Optional.ofNullable(whyHalted);
  }

  synchronized <T> T read(Function<LogState, T> reader) {
    return reader.apply(state);
  }

  /**
   * For a voter that has caught up. The barriers before may be those of a former leader whose state
   * was the wrong one, and they would stop this voter at every start.
   */
  synchronized void compareFromNowOn() {
    comparing = true;
  }

  synchronized @Nullable StateMark mark() {
    return agreement.mark(state, super.getLastAppliedTermIndex().getIndex());
  }

  /** Leaves out Ratis's own entries: followers learn that those committed only by a heartbeat. */
  long lastEntryIndex() {
    return lastEntryIndex;
  }

  /**
   * Whether Ratis is ready for another snapshot. It marks one as loaded a moment after {@link
   * #reinitialize}, and so would wipe out the mark of a second that arrived in between.
   */
  boolean hasFinishedLoading(long index) {
    return getLastAppliedTermIndex().getIndex() >= index && loader == null;
  }

  /** The thread that loaded a snapshot next calls this once it has marked that as done. */
  @Override
  public TermIndex getLastAppliedTermIndex() {
    if (Thread.currentThread().equals(loader)) {
      loader = null;
    }
    return super.getLastAppliedTermIndex();
  }

  /** The term counts too: a log that has diverged may be past the index, in an earlier epoch. */
  boolean awaitApplied(LogPosition place, Duration wait) throws InterruptedException {
    return await(_ -> hasApplied(place), wait);
  }

  synchronized boolean await(Predicate<LogState> condition, Duration wait)
      throws InterruptedException {
    long end = System.nanoTime() + wait.toNanos();
    while (!condition.test(state) && whyHalted == null && end - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
    }
    return condition.test(state);
  }

  /** The place of the last of our own entries that it has applied. */
  synchronized LogPosition lastApplied() {
    return lastEntry;
  }

  /** Whether this process has applied the entry. */
  boolean hasNoted(Entry.NoteRestarts restarts) {
    return notedRestarts.contains(restarts.step());
  }

  private boolean hasApplied(LogPosition place) {
    TermIndex applied = getLastAppliedTermIndex();
    return applied.getIndex() >= place.index() && applied.getTerm() >= place.term();
  }

  @Override
  public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto logged = transaction.getLogEntry();
    bytesUntilSnapshot.addAndGet(-logged.getSerializedSize());
    LogPosition place = new LogPosition(logged.getTerm(), logged.getIndex());
    Receipt receipt =
        decodeOrHalt(logged)
            .map(entry -> apply(entry, place, hashOf(logged)))
            // This code tells the sender that the entry may take effect on other voters.
            .orElseGet(() -> new Receipt(place, ErrorCode.NOT_LEADER, String.valueOf(whyStuck)));
    if (whyStuck == null) {
      lastEntryIndex = logged.getIndex();
      lastEntry = place;
    }
    notifyTermIndexUpdated(logged.getTerm(), logged.getIndex());
    return CompletableFuture.completedFuture(
        Message.valueOf(ByteString.copyFrom(ControlCodec.encode(receipt))));
  }

  /** Must not throw: a Ratis that is closing would wait for ever for the entry to be applied. */
  private Optional<Entry> decodeOrHalt(LogEntryProto logged) {
    if (whyStuck != null) {
      return Optional.empty();
    }
    try {
      byte[] bytes = logged.getStateMachineLogEntry().getLogData().toByteArray();
      return Optional.of(ControlCodec.decode(bytes, Entry.class));
    } catch (RuntimeException e) {
      halt(
          "It cannot read entry %d of the run log, which a later release may have written. Start this node with the newest release and JDK in the cluster. (%s)"
              .formatted(logged.getIndex(), e.getMessage()));
      return Optional.empty();
    }
  }

  private void halt(String why) {
    whyHalted = why;
    whyStuck = why;
    notifyAll();
  }

  private static long hashOf(LogEntryProto logged) {
    return Hashes.digest(logged.getStateMachineLogEntry().getLogData().toByteArray());
  }

  private Receipt apply(Entry entry, LogPosition place, long hash) {
    try {
      state.apply(entry, hash);
      if (entry instanceof Entry.NoteRestarts(int step)) {
        notedRestarts.add(step);
      }
      return new Receipt(place, null, "");
    } catch (NearjoinException e) {
      return new Receipt(place, e.code(), String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      // Every voter fails alike. Stopping instead would stop them all, at every replay.
      return new Receipt(place, ErrorCode.INTERNAL, "The run log refused an entry: " + e);
    } finally {
      if (entry instanceof Entry.Barrier(StateMark leaders)) {
        if (comparing && leaders != null && agreement.contradicts(leaders)) {
          halt(
              "Its state differs from the leader's at entry %d of the run log, so it has stopped. Stop it, move its run-log folder away, and start it. If most voters say this, do that to the leader instead, and restart the others."
                  .formatted(leaders.index()));
        }
      } else {
        agreement.changed(state, place.index());
      }
    }
  }

  @Override
  public synchronized void notifyTermIndexUpdated(long term, long index) {
    if (whyStuck == null) {
      LogPosition before = LogPosition.of(super.getLastAppliedTermIndex());
      if (!before.equals(LogPosition.NONE) && before.epoch() < Epochs.of(term)) {
        if (Epochs.isOfARestart(term)) {
          state.endEpochAtRestart(before.term(), before.index(), Epochs.of(term));
        } else {
          // Leaving epoch 0 is an upgrade, which forgets nothing.
          state.endEpoch(before.term(), before.index(), before.epoch() == 0 ? 0 : Epochs.of(term));
          if (Epochs.isOfALoss(term)) {
            state.doubtOffices();
          }
        }
        agreement.changed(state, index);
      }
      super.notifyTermIndexUpdated(term, index);
      notifyAll();
    }
  }

  @Override
  public synchronized void notifyConfigurationChanged(
      long term, long index, RaftConfigurationProto voters) {
    if (whyStuck == null) {
      LogEntryProto.Builder entry = LogEntryProto.newBuilder().setTerm(term).setIndex(index);
      state.noteVotersEntry(entry.setConfigurationEntry(voters).build().toByteArray());
    }
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    logFailed = true;
  }

  /**
   * Ratis's writer calls this before each sync of its file, and counts no entry as stored until
   * both have ended. So the names of new log files, and the newest term, are as durable as the
   * entry.
   */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      files.syncLogFolder();
      return CompletableFuture.allOf();
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, group, raftStorage);
    files.open(raftStorage);
    getLifeCycle().startAndTransition(this::load);
  }

  /** Ratis pauses the machine to install a leader's snapshot, then reinitializes it. */
  @Override
  public synchronized void pause() {
    files.syncArrivedSnapshot();
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  /** Must not throw, like {@link #decodeOrHalt}. The next start tells too new from damaged. */
  @Override
  public synchronized void reinitialize() {
    loader = Thread.currentThread();
    getLifeCycle().transition(LifeCycle.State.STARTING);
    try {
      load();
    } catch (IOException | RuntimeException e) {
      whyStuck = "It cannot read the leader's snapshot: " + e.getMessage();
      logFailed = true;
    }
    getLifeCycle().transition(LifeCycle.State.RUNNING);
  }

  private synchronized void load() throws IOException {
    StateMachineFiles.Snapshot snapshot = files.readLatest().orElse(null);
    if (snapshot != null) {
      snapshot.state().keepVerdictsOf(state);
      state = snapshot.state();
      agreement.forget();
      agreement.changed(state, snapshot.last().getIndex());
      lastEntryIndex = snapshot.last().getIndex();
      setLastAppliedTermIndex(snapshot.last());
      notifyAll();
    }
  }

  /** The next one is written even if little has been logged since the last. */
  void requireSnapshot() {
    bytesUntilSnapshot.set(0);
  }

  /** Ratis calls this on the thread that applies entries, and again until it gets an index. */
  @Override
  public long takeSnapshot() throws IOException {
    synchronized (writingSnapshot) {
      return bytesUntilSnapshot.get() > 0 ? RaftLog.INVALID_LOG_INDEX : writeSnapshot();
    }
  }

  /** The state in memory is intact, so it can replace a snapshot that has been damaged since. */
  void renewSnapshotIfLost() throws IOException {
    synchronized (writingSnapshot) {
      Optional<Path> lost = files.lostSnapshot();
      if (lost.isPresent()) {
        writeSnapshot();
        files.forgetDigests();
        LOG.warn("{} was damaged, and has been written anew.", lost.get());
      }
    }
  }

  private long writeSnapshot() throws IOException {
    TermIndex last;
    byte[] encoded;
    synchronized (this) {
      last = getLastAppliedTermIndex();
      encoded = ControlCodec.encode(state);
    }
    files.write(encoded, last);
    bytesUntilSnapshot.set(LogSizes.bytesAfterSnapshot(encoded.length));
    return last.getIndex();
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return files.snapshots();
  }
}
