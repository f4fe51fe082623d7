package nearjoin.records.store;

import static java.lang.System.Logger.Level.WARNING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * Appends to every copy of the log, and swaps in its next generation. Apart from {@link #log} and
 * {@link #openReader}, it belongs to the writer's thread.
 *
 * <p>A step that fails halfway leaves the copies unlike each other. It also leaves what is {@link
 * #owed}, and nothing more is written until that has succeeded. So the copies never diverge, and a
 * store whose disk was full works again as soon as there is room.
 */
final class LogWriter implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(LogWriter.class.getName());

  private final StoreFolders folders;
  private final Worker mirrorThread = new Worker("store-mirror");

  /** The copies that may hold bytes of a commit which has not been acknowledged. */
  private final Set<Path> touched = ConcurrentHashMap.newKeySet();

  private final OwnBranch branch;
  private @Nullable WitnessedMark savedMark;
  private volatile Log log;
  private @Nullable LogEncoder encoder;
  private @Nullable Runnable owed;
  private volatile @Nullable String lastFailure;
  private volatile BooleanSupplier logsTouches = () -> true;
  private boolean closed;

  /** No later deletion has been compacted away. After a start, only the horizon bounds it. */
  private long lastDroppedDeletion;

  /** The last write from before this start, with all touches that have followed it directly. */
  private BranchPosition opening;

  LogWriter(Log log) {
    opening = log.index().touchedHead();
    this.folders = log.folders();
    this.log = log;
    branch = new OwnBranch(WitnessedMark.lastWitnessed(log));
    lastDroppedDeletion = log.index().horizon().sequence();
  }

  Log log() {
    return log;
  }

  /** Any thread may use it. */
  OwnBranch branch() {
    return branch;
  }

  /** Any thread may call it. */
  void logTouchesOnlyIf(BooleanSupplier allowed) {
    logsTouches = allowed;
  }

  /** Why the disk refused a commit, until a later one has been saved. Any thread may ask. */
  Optional<String> lastFailure() {
    return Optional.ofNullable(lastFailure);
  }

  /** Excludes a swap, so that the files are open before they can be deleted. */
  synchronized LogReader openReader() {
    if (closed) {
      throw Worker.closed();
    }
    return new LogReader(log);
  }

  /** Returns once what the work has done is synced on every copy, and visible. */
  void commit(Consumer<Commit> work) {
    settle();
    owed = this::discardUnacknowledged;
    List<Frame> frames;
    try {
      frames = encode(work);
      appendEverywhere(frames);
    } catch (RuntimeException e) {
      if (e instanceof NearjoinException known && known.code() == ErrorCode.DISK_FAILED) {
        lastFailure = known.getMessage();
      }
      attempt(this::settle);
      throw touched.isEmpty() ? e : notUndone(e);
    }
    touched.clear();
    owed = LogWriter::refuseUntilRestart;
    frames.forEach(log.index()::add);
    owed = null;
    if (log.index().position().sequence() == opening.sequence()) {
      opening = log.index().touchedHead();
    }
    if (!frames.isEmpty()) {
      lastFailure = null;
      markEverywhere();
    }
  }

  /** See {@link RecordStore#endUnwitnessedBranch}. */
  void endUnwitnessedBranch() {
    branch
        .successor(log.index())
        .ifPresent(
            next -> {
              commit(_ -> encoder().add(next));
              branch.moveTo(next);
            });
  }

  /** See {@link RecordStore#coverLostTouches}. Returns whether any were lost. */
  boolean coverLostTouches(BranchPosition witnessed) {
    long stamp = Touches.stampOf(witnessed.sequence(), witnessed.touches());
    // The process may have written on before it heard from this witness.
    boolean lost =
        stamp > log.index().touches().lastLost()
            && Stream.of(opening, log.index().touchedHead())
                .anyMatch(
                    own ->
                        own.incarnation() == witnessed.incarnation()
                            && own.sequence() == witnessed.sequence()
                            && own.touches() < witnessed.touches());
    if (lost) {
      commit(commit -> commit.noteLostTouches(stamp));
    }
    return lost;
  }

  /** A disk that refuses it also refuses the next commit, which reports that. */
  void markWitnessed() {
    WitnessedMark mark = branch.mark(log.index().branches()).orElse(null);
    if (mark != null && !mark.equals(savedMark)) {
      savedMark = mark;
      attempt(() -> mark.save(folders));
    }
  }

  /** Replaces the log by the synced pending files, which hold all that it holds. */
  void swapIn(LogIndex next) {
    Log old = log;
    for (long last : old.index().lastDeletionsUpTo(next.horizon().sequence(), 1)) {
      lastDroppedDeletion = Math.max(lastDroppedDeletion, last);
    }
    owed = () -> finishSwap(old, old.successor(next));
    settle();
  }

  void settle() {
    if (owed != null) {
      owed.run();
      owed = null;
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    attempt(() -> branch.mark(log.index().branches()).ifPresent(it -> it.saveDurably(folders)));
    attempt(() -> HighWaterMark.noteDurably(folders, log.index().position()));
    dropEncoder();
    mirrorThread.closeAfter(() -> {});
  }

  private LogEncoder encoder() {
    if (encoder == null) {
      encoder = new LogEncoder(folders.office(), log.index(), log.index());
    }
    return encoder;
  }

  private List<Frame> encode(Consumer<Commit> work) {
    LogEncoder encoder = encoder();
    branch.unlogged(log.index()).ifPresent(encoder::prepare);
    try (LogReader saved = openReader()) {
      Commit commit = new Commit(saved, encoder, lastDroppedDeletion, logsTouches.getAsBoolean());
      work.accept(commit);
      commit.finish();
      return encoder.takeFrames();
    }
  }

  private void appendEverywhere(List<Frame> frames) {
    if (frames.isEmpty()) {
      return;
    }
    sideBySide(log.files(), files -> StoreFolders.change(files, file -> append(file, frames)));
  }

  /** The write is saved by now, so a disk that refuses its mark cannot fail it. */
  private void markEverywhere() {
    Position synced = log.index().position();
    sideBySide(folders.marks(), files -> attempt(() -> HighWaterMark.note(folders, files, synced)));
  }

  /** Works on the store's file and on the mirror's at once. */
  private void sideBySide(List<Path> files, Consumer<List<Path>> work) {
    CompletableFuture<?> mirror =
        mirrorThread.start(() -> work.accept(files.subList(1, files.size())));
    try {
      work.accept(files.subList(0, 1));
    } finally {
      Worker.await(mirror);
    }
  }

  /** Opens the file by name each time, so that no write is confirmed into a deleted file. */
  private void append(Path file, List<Frame> frames) throws IOException {
    try (FileChannel channel = folders.disk().open(file, WRITE)) {
      long offset = log.index().lengthBytes();
      if (channel.size() != offset) {
        throw new IOException("it was changed from outside; restart the node to repair it");
      }
      touched.add(file);
      Frame.writeAll(frames, channel, offset);
      channel.force(false);
    }
  }

  /** One copy's failure must not spare the other, or a start would take the write from there. */
  private void discardUnacknowledged() {
    dropEncoder();
    List<Path> copies = log.files().stream().filter(touched::contains).toList();
    if (!copies.isEmpty()) {
      try {
        StoreFolders.change(copies.subList(0, 1), this::cutBack);
      } finally {
        StoreFolders.change(copies.subList(1, copies.size()), this::cutBack);
      }
    }
  }

  /** The sync matters: bytes that a crash brought back could clash with a later commit's. */
  private void cutBack(Path file) throws IOException {
    try (FileChannel channel = folders.disk().open(file, WRITE)) {
      channel.truncate(log.index().lengthBytes()).force(false);
    }
    touched.remove(file);
  }

  private static NearjoinException notUndone(RuntimeException failure) {
    return new NearjoinException(
        ErrorCode.DISK_FAILED,
        failure.getMessage() + " Nor could the write be undone, so a restart may find it saved.",
        failure);
  }

  private void finishSwap(Log old, Log next) {
    dropEncoder();
    List<Path> pending = folders.pendingLogs();
    StoreFolders.change(
        pending.stream().filter(Files::exists).toList(),
        file -> folders.disk().rename(file, next.files().get(pending.indexOf(file))));
    folders.syncFolders();
    synchronized (this) {
      log = next;
    }
    folders.delete(old.files());
  }

  private void dropEncoder() {
    if (encoder != null) {
      encoder.close();
      encoder = null;
    }
  }

  /** For steps on which no promise rests. */
  static void attempt(Runnable step) {
    try {
      step.run();
    } catch (NearjoinException e) {
      LOGGER.log(WARNING, e.getMessage());
    }
  }

  private static void refuseUntilRestart() {
    throw new NearjoinException(
        ErrorCode.INTERNAL,
        "A saved write could not be indexed, perhaps for lack of memory. Restart the node.");
  }
}
