package nearjoin.records.store;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import nearjoin.records.tokens.Fields;

/**
 * Writes a log's next generation: the versions live at the horizon and the last {@link Tombstone}s,
 * tightly packed and under their old numbers, then every later block as it is. Writes go on
 * meanwhile, to the old generation. An {@link Erasure} skips the first part, and copies every
 * block.
 */
final class Compaction implements AutoCloseable {
  /** Waiting for one version in sixteen to be droppable bounds both the waste and the rewriting. */
  private static final int WORTHWHILE_ONE_IN = 16;

  /** Stale touches hold no text and take no heap, so more of them may wait. */
  private static final int STALE_TOUCHES_ONE_BYTE_IN = 4;

  /** Syncing in steps keeps a commit's own sync from waiting behind a gigabyte. */
  private static final long SYNC_EVERY_BYTES = 4 << 20;

  private final LogReader old;
  private final StoreFolders folders;
  private final BooleanSupplier cancelled;
  private final UnaryOperator<Version> change;
  private final LogIndex next;
  private final LogEncoder encoder;
  private final Deque<Branch> uncopiedBranches = new ArrayDeque<>();
  private final Set<Branch> seenBranches = new HashSet<>();
  private Position packed = Positions.START;
  private boolean metErased;
  private long[] deletions = {};
  private int nextDeletion;
  private int nextBlock;
  private long syncedBytes;

  /** {@code horizon} is the write that {@link #copyLiveAt} will be given, or else 0. */
  Compaction(
      LogReader old, long horizon, UnaryOperator<Version> change, BooleanSupplier cancelled) {
    this.change = change;
    this.old = old;
    this.folders = old.log().folders();
    this.cancelled = cancelled;
    folders.delete(folders.pendingLogs());
    next = old.index().successor(horizon);
    encoder = new LogEncoder(folders.office(), next, old.index());
  }

  static boolean isWorthwhile(Log log, Position horizon, Instant now) {
    long keptTombstones = log.index().deathsUpTo(log.index().horizon().sequence());
    long droppable = log.index().deathsUpTo(horizon.sequence()) - keptTombstones;
    return droppable > 0
        && (droppable * WORTHWHILE_ONE_IN >= log.index().versionCount() - keptTombstones
            || new OverdueClock(log.folders()).isUpAt(now));
  }

  static boolean isWorthwhileForTouches(LogIndex index) {
    return index.staleTouchBytes() * STALE_TOUCHES_ONE_BYTE_IN > index.lengthBytes();
  }

  void copyLiveAt(Position horizon) {
    findNewBranches();
    packed = Positions.inIncarnation(packed, horizon.incarnation());
    deletions = old.index().lastDeletionsUpTo(horizon.sequence(), Tombstone.KEPT);
    old.scan(0, horizon.sequence(), _ -> true, this::pack);
    packDeletionsBefore(Long.MAX_VALUE);
    if (packed.records() != horizon.records()
        || (!metErased && packed.dataBytes() != horizon.dataBytes())) {
      throw new IllegalStateException("Expected " + horizon + ", but copied " + packed);
    }
    endBlock(horizon, true);
    save();
    nextBlock = old.index().blocksUpTo(horizon.sequence());
  }

  /** Copies and syncs the blocks that the old generation has by now. */
  void catchUp() {
    int end = old.index().blockCount();
    findNewBranches();
    for (; nextBlock < end; nextBlock++) {
      Block block = old.block(nextBlock);
      List<Version> versions = old.versions(nextBlock);
      for (int i = 0; i < versions.size(); i++) {
        encoder.add(block.entries().get(i), change.apply(versions.get(i)));
      }
      endBlock(block.end(), block.horizon());
      save();
    }
    sync();
  }

  /** Catches up for the last time, while nothing is written. The last branch may have no write. */
  LogIndex finish() {
    catchUp();
    copyBranchesBefore(Long.MAX_VALUE);
    save();
    copyTouches();
    if (next.lengthBytes() > syncedBytes) {
      sync();
    }
    return next;
  }

  @Override
  public void close() {
    encoder.close();
  }

  private void copyTouches() {
    long end = old.index().position().sequence();
    old.index()
        .touches()
        .copy(
            version -> !old.index().hasDied(version, end),
            body -> {
              encoder.addTouches(body);
              save();
            });
  }

  /** Positions before the horizon are made up, but their counts are true, which a salvage needs. */
  private void pack(Block.Entry entry, Version version) {
    packDeletionsBefore(version.sequence());
    boolean erased = Erasure.isErased(version);
    metErased |= erased;
    packed = Positions.after(packed, version, 1, erased ? 0 : Fields.valueBytes(version.fields()));
    long source = old.index().tagOf(version.sequence());
    addPacked(Block.Entry.put(version.sequence(), 0, entry.idHash(), source), version);
  }

  private void packDeletionsBefore(long sequence) {
    while (nextDeletion < deletions.length && deletions[nextDeletion] < sequence) {
      LogReader.Write deletion = old.write(deletions[nextDeletion++], _ -> true).orElseThrow();
      Version text = Tombstone.of(deletion.text());
      packed = Positions.after(packed, text, 0, 0);
      addPacked(Tombstone.entry(text.sequence(), deletion.entry().idHash()), text);
    }
  }

  private void addPacked(Block.Entry entry, Version text) {
    encoder.add(entry, text);
    if (encoder.isBlockFull()) {
      endBlock(packed, false);
      save();
    }
  }

  private void endBlock(Position end, boolean horizon) {
    copyBranchesBefore(end.sequence());
    encoder.endBlock(end, horizon);
  }

  private void findNewBranches() {
    old.index().branches().all().stream().filter(seenBranches::add).forEach(uncopiedBranches::add);
  }

  private void copyBranchesBefore(long sequence) {
    while (!uncopiedBranches.isEmpty() && uncopiedBranches.getFirst().after() < sequence) {
      encoder.add(uncopiedBranches.removeFirst());
    }
  }

  private void save() {
    if (cancelled.getAsBoolean()) {
      throw Worker.closed();
    }
    List<Frame> frames = encoder.takeFrames();
    folders.edit(folders.pendingLogs(), file -> Frame.writeAll(frames, file, next.lengthBytes()));
    frames.forEach(next::add);
    if (next.lengthBytes() - syncedBytes >= SYNC_EVERY_BYTES) {
      sync();
    }
  }

  private void sync() {
    folders.edit(folders.pendingLogs(), file -> file.force(false));
    syncedBytes = next.lengthBytes();
  }
}
