package nearjoin.records.store;

import static java.lang.System.Logger.Level.WARNING;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.Stamp;

/** An office's records. Whatever it shows or acknowledges is synced on every copy. Thread-safe. */
public final class RecordStore implements Snapshots, AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(RecordStore.class.getName());

  private final FolderLock lock;
  private final LogWriter writer;
  private final Worker writerThread = new Worker("store-writer");
  private final Fence fence = new Fence();
  private final RecentSequences past = new RecentSequences();
  private final CommitQueue queue;
  private final Retention retention;
  private final AtomicBoolean closed = new AtomicBoolean();

  private RecordStore(FolderLock lock, Log log) {
    this.lock = lock;
    writer = new LogWriter(log);
    queue = new CommitQueue(writerThread, writer, fence, past);
    retention = new Retention(writerThread, writer);
  }

  /**
   * Opens or creates a store. It returns once each copy has been checked, and one that is empty,
   * old or damaged has been repaired from the other.
   *
   * @param folders the store's folder, then the mirror's if there is one
   * @throws NearjoinException {@code DAMAGED} if acknowledged writes are in no copy, or if the
   *     copies have diverged; {@code NOT_ALLOWED} if a folder is in use; {@code BAD_INPUT} if one
   *     is another office's or another cluster's
   */
  public static RecordStore open(Disk disk, Stamp stamp, List<Path> folders) {
    StoreFolders copies = new StoreFolders(disk, stamp, List.copyOf(folders));
    FolderLock lock = new FolderLock(copies);
    try {
      copies.requireOwn();
      CompressionLibrary.load(folders.getFirst());
      Recovery recovery = Recovery.survey(copies, List.of()).requireAcknowledged();
      for (Path file : recovery.incomplete()) {
        LOGGER.log(WARNING, file + " is empty, old or damaged. Repairing it from the other copy.");
      }
      Log log = recovery.repair();
      // A full disk must not keep a store of an earlier release from opening.
      LogWriter.attempt(copies::claim);
      return new RecordStore(lock, log);
    } catch (RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /**
   * Applies the changes in order, and returns a receipt for each once all are synced. After a
   * failure or a crash, some first part of them may turn out to be saved; sending all again is
   * safe.
   */
  public List<Receipt> write(List<Change> changes) {
    return write(changes, WriteGuard.NONE);
  }

  /**
   * The same, under conditions. A write that {@link WriteGuard#onlyCreates} may get receipts for
   * only a first part of its changes, and has then saved none of the rest.
   *
   * @throws NearjoinException {@code SUPERSEDED}, having saved none, if the write comes too late
   */
  public List<Receipt> write(List<Change> changes, WriteGuard guard) {
    return queue.write(changes, guard);
  }

  /** A write under this token lands on no record that a write which began later has reached. */
  public long fencingToken() {
    return fence.issue();
  }

  /** No write will come under the token any more. */
  public void releaseFencingToken(long token) {
    fence.release(token);
  }

  /** The tag of the source that wrote or claimed a version, or {@link WriteGuard#NO_SOURCE}. */
  public long sourceOf(long version) {
    return writer.log().index().sourceOf(version);
  }

  /** As {@link #sourceOf}, but an edit by hand leaves an id to its source. */
  public long ownerOf(long version) {
    return writer.log().index().ownerOf(version);
  }

  /** How many live records each source's tag has. */
  public Map<Long, Long> recordsBySource() {
    return writer.log().index().recordsBySource();
  }

  /** The log holds every write after this one. */
  public long horizon() {
    return writer.log().index().horizon().sequence();
  }

  public Optional<Version> get(String id) {
    try (LogReader reader = writer.openReader()) {
      return reader.liveVersion(id);
    }
  }

  /** The version of this number, live or dead, unless retention has dropped it. */
  public Optional<Version> version(long sequence) {
    try (LogReader reader = writer.openReader()) {
      return reader.version(sequence);
    }
  }

  /**
   * Streams the ids that were deleted after a write. False if retention or an erasure may have
   * dropped some.
   */
  public boolean deletedAfter(long sequence, Consumer<String> consumer) {
    try (LogReader reader = writer.openReader()) {
      return reader.scanDeletions(sequence, consumer);
    }
  }

  public Position position() {
    return writer.log().index().position();
  }

  @Override
  public long heapBytes() {
    return writer.log().index().heapBytes();
  }

  /** The position now, with its branch. */
  public BranchPosition head() {
    return withBranch(position());
  }

  /** The same with the {@link Touches} since, for witnesses. */
  public BranchPosition touchedHead() {
    return writer.log().index().touchedHead();
  }

  /**
   * For a position that the store {@linkplain #holds holds}, but perhaps not with all its touches.
   * Those change no record, so nothing needs restoring. But nobody knows which records they
   * protected, so every write whose condition is older than they are is in doubt from now on.
   */
  public void coverLostTouches(BranchPosition witnessed) {
    if (witnessed.touches() > 0) {
      Worker.await(
          writerThread.start(
              () -> {
                if (writer.coverLostTouches(witnessed)) {
                  LOGGER.log(
                      WARNING,
                      "The disks have gone back past saves that changed no record. Repeat any erasure since write "
                          + witnessed.sequence()
                          + ".");
                }
              }));
    }
  }

  /** For a position that this store has passed. */
  public BranchPosition withBranch(Position own) {
    return new BranchPosition(own, writer.log().index().branches().of(own.sequence()));
  }

  /** Oldest first, and last the one that the next write will be in. */
  public List<Branch> branches() {
    LogIndex index = writer.log().index();
    Optional<Branch> coming = writer.branch().unlogged(index);
    BranchList all = new BranchList();
    index.branches().all().forEach(all::add);
    coming.ifPresent(all::add);
    return all.all();
  }

  /** Mends each copy's damage from the other. Throws at a frame that is damaged in all. */
  public void scrub() {
    try (LogReader reader = writer.openReader()) {
      reader.scrub();
    }
  }

  /** Lets the store log its first {@link Branch}, after which earlier releases cannot open it. */
  public void allowBranches() {
    writer.branch().allow();
  }

  /** Earlier releases cannot open a store that has logged {@link Touches}. It must not block. */
  public void logTouchesOnlyIf(BooleanSupplier allowed) {
    writer.logTouchesOnlyIf(allowed);
  }

  /** The stamp of the last write that took no sequence number, or 0; see {@link Touches}. */
  public long lastTouch() {
    return writer.log().index().touches().last();
  }

  /** The last write before the last erasure of a record that was deleted already. */
  public OptionalLong erasedAfter() {
    return writer.log().index().touches().lastErasureAt();
  }

  /** Another node vouches that no other history of this office goes past the write. */
  public void noteWitnessed(long sequence) {
    if (writer.branch().noteWitnessed(sequence)) {
      writerThread.offer(writer::markWitnessed);
    }
  }

  /**
   * Logs which of this process's writes nobody has witnessed, by ending their branch. They then
   * never pass for lost writes with the same numbers; see {@link Branch#witnessed}.
   */
  public void endUnwitnessedBranch() {
    Worker.await(writerThread.start(writer::endUnwitnessedBranch));
  }

  /** The last write of that moment, or a later one where the store no longer knows. */
  public Moment momentOf(Duration ago) {
    long now = writer.log().index().touches().now(position().sequence());
    long stamp = past.at(System.nanoTime() - ago.toNanos()).orElse(now);
    return new Moment(Touches.sequenceAt(stamp), Math.min(stamp, lastTouch()));
  }

  /** Each later write has a higher sequence number, or is a touch with a higher stamp. */
  public record Moment(long sequence, long touch) {}

  /** What keeps a disk from taking writes, or kept it from taking the last one. */
  public Optional<String> diskProblem() {
    return writer
        .log()
        .folders()
        .lackOfRoom()
        .or(() -> writer.lastFailure().map("Its last write failed. "::concat));
  }

  @Override
  public Snapshot at(Position position) {
    requireHistory(position);
    return new StoreSnapshot(writer::openReader, position.sequence());
  }

  /**
   * Checks that this store once reported the position, in its current incarnation.
   *
   * @throws NearjoinException {@code RECORDS_LOST} if it did not, or {@code STATE_LOST} if the
   *     position lies before what retention has kept
   */
  public void requireHistory(Position expected) {
    try (LogReader reader = writer.openReader()) {
      Position now = reader.index().position();
      Optional<NearjoinException> shortfall = shortfall(expected, now);
      if (shortfall.isPresent()) {
        throw shortfall.get();
      }
      StoreSnapshot.requireRetained(reader.index(), expected.sequence());
      Position found = reader.positionUpTo(expected.sequence());
      if (!Positions.inIncarnation(found, now.incarnation()).equals(expected)) {
        throw diverged(expected);
      }
    }
  }

  /** Whether this store has passed the position, in its current incarnation. */
  public boolean holds(BranchPosition expected) {
    return lossAgainst(expected).isEmpty();
  }

  /** The same for a position without its branch, which passes if retention has dropped its hash. */
  public boolean mayHold(Position expected) {
    return holds(withBranch(expected));
  }

  /** Why the store does not {@linkplain #holds hold} the position, as {@code RECORDS_LOST}. */
  public Optional<NearjoinException> lossAgainst(BranchPosition expected) {
    try (LogReader reader = writer.openReader()) {
      Optional<NearjoinException> shortfall =
          shortfall(expected.position(), reader.index().position());
      return shortfall.isPresent() || new History(reader).passes(expected)
          ? shortfall
          : Optional.of(diverged(expected.position()));
    }
  }

  /**
   * The last write that is proven to be the same here and in the history that led to a lost
   * position. With less to go by, the answer is lower, down to 0.
   *
   * @param known any branches of this office, from whatever history
   * @param earlier positions that the lost history passed, for where its branches are not known
   */
  public long lastSurviving(BranchPosition lost, Collection<Branch> known, List<Position> earlier) {
    try (LogReader reader = writer.openReader()) {
      long witnessed = writer.branch().lastWitnessed(reader.index());
      return new History(reader).lastCommon(lost, known, earlier, witnessed);
    }
  }

  /**
   * Goes on, with the records that are left, as a new incarnation: an operator has accepted a loss.
   * Does nothing if the store is already in that incarnation or a later one.
   */
  public void beginIncarnation(int incarnation) {
    Worker.await(
        writerThread.start(() -> writer.commit(commit -> commit.beginIncarnation(incarnation))));
  }

  /**
   * Allows the store to drop the versions that were dead at a position. Snapshots from there on
   * stay valid, and reads under way finish. If enough can be dropped, it rewrites the log before it
   * returns, while writes go on. A position of an earlier incarnation allows nothing.
   *
   * @return whether any version was dropped
   */
  public boolean retainFrom(Position oldestNeeded) {
    return retainFrom(oldestNeeded, Instant.now());
  }

  boolean retainFrom(Position oldestNeeded, Instant now) {
    boolean dropped = dropVersions(oldestNeeded, now);
    retention.dropStaleTouchesIfWorthwhile();
    return dropped;
  }

  private boolean dropVersions(Position oldestNeeded, Instant now) {
    if (oldestNeeded.incarnation() < position().incarnation()
        || oldestNeeded.sequence() <= writer.log().index().horizon().sequence()) {
      return false;
    }
    requireHistory(oldestNeeded);
    return retention.compactIfWorthwhile(oldestNeeded, now);
  }

  /** How many replaced or deleted versions of a record the log still holds. */
  public long deadVersionsOf(String id) {
    return deadVersionsOf(id, Long.MAX_VALUE);
  }

  /** Only those up to a write. */
  public long deadVersionsOf(String id, long upTo) {
    try (LogReader reader = writer.openReader()) {
      return new Erasure(id, upTo).countIn(reader);
    }
  }

  /**
   * Rewrites the log without the id and fields of a deleted record's versions, while writes go on.
   * Once it returns, no copy and no later backup holds them. After a failure or a crash, call it
   * again.
   *
   * @param deletedBy the sequence number in the receipt of its deletion
   * @return how many versions it erased
   */
  public long erase(String id, long deletedBy) {
    return retention.erase(new Erasure(id, deletedBy));
  }

  /** All that is acknowledged at the call, for {@link Backup#save}. Writes go on. */
  public Backup.Source backup() {
    return backup(Map::of);
  }

  /** The same with each {@link Attachment}, which is no older than the records. */
  public Backup.Source backup(Supplier<Map<Attachment, byte[]>> attachments) {
    // In this order, the mark cannot lead the backup.
    Optional<WitnessedMark> mark = writer.branch().mark(writer.log().index().branches());
    Backup backup = Backup.describe(writer.log());
    Map<Attachment, byte[]> attached = attachments.get();
    return out -> {
      try (LogReader reader = writer.openReader()) {
        backup.stream(reader, mark, attached, out);
      }
    };
  }

  /** Where a restore leaves its backup's attachment, until whoever takes it in deletes it. */
  public SealedFile restored(Attachment attachment) {
    return attachment.restoredIn(writer.log().folders());
  }

  /** Where undoing a restore puts what {@link Restore#keeping} has set aside. */
  public List<SealedFile> keptRegisters(FileFormat format) {
    StoreFolders folders = writer.log().folders();
    return folders.keptRegisters().stream()
        .map(path -> new SealedFile(folders.disk(), path, format))
        .toList();
  }

  /** Finishes the writes that are waiting. */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      retention.close();
      writerThread.closeAfter(writer::close);
      lock.close();
    }
  }

  private Optional<NearjoinException> shortfall(Position expected, Position now) {
    if (expected.incarnation() != now.incarnation()) {
      return Optional.of(
          lost("are of incarnation " + now.incarnation() + ", not " + expected.incarnation()));
    } else if (expected.sequence() > now.sequence()) {
      return Optional.of(
          lost("end at write " + now.sequence() + ", before write " + expected.sequence()));
    }
    return Optional.empty();
  }

  private NearjoinException diverged(Position expected) {
    return lost("have another history than the one logged up to write " + expected.sequence());
  }

  private NearjoinException lost(String finding) {
    return new NearjoinException(
        ErrorCode.RECORDS_LOST,
        "The records of %s %s. Restore them from a backup, or accept the loss."
            .formatted(writer.log().folders().office(), finding));
  }
}
