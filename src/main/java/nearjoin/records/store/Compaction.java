package nearjoin.records.store;

import java.util.List;
import java.util.function.BooleanSupplier;
import nearjoin.records.tokens.Fields;

/**
 * Writes a log's next generation: the versions live at the horizon, tightly packed and under their
 * old numbers, then every later block as it is. Writes go on meanwhile, to the old generation.
 */
final class Compaction implements AutoCloseable {
  /** Waiting for one version in sixteen to be droppable bounds both the waste and the rewriting. */
  private static final int WORTHWHILE_ONE_IN = 16;

  /** Syncing in steps keeps a commit's own sync from waiting behind a gigabyte. */
  private static final long SYNC_EVERY_BYTES = 4 << 20;

  private final LogReader old;
  private final StoreFolders folders;
  private final BooleanSupplier cancelled;
  private final LogIndex next = new LogIndex();
  private final LogEncoder encoder;
  private Position packed = Positions.START;
  private int nextBlock;
  private long syncedBytes;

  Compaction(LogReader old, BooleanSupplier cancelled) {
    this.old = old;
    this.folders = old.log().folders();
    this.cancelled = cancelled;
    folders.delete(folders.pendingLogs());
    encoder = new LogEncoder(folders.office(), next, old.index());
  }

  static boolean isWorthwhile(LogIndex index, Position horizon) {
    long droppable = index.deathsUpTo(horizon.sequence());
    return droppable > 0 && droppable * WORTHWHILE_ONE_IN >= index.versionCount();
  }

  void copyLiveAt(Position horizon) {
    packed = Positions.inIncarnation(packed, horizon.incarnation());
    new StoreSnapshot(() -> new LogReader(old.log()), horizon.sequence())
        .scanAfter(0, sequence -> true, this::pack);
    if (packed.records() != horizon.records() || packed.dataBytes() != horizon.dataBytes()) {
      throw new IllegalStateException("Expected " + horizon + ", but copied " + packed);
    }
    encoder.endBlockAsHorizon(horizon);
    save();
    nextBlock = old.index().blocksUpTo(horizon.sequence());
  }

  /** Copies and syncs the blocks that the old generation has by now. */
  LogIndex catchUp() {
    for (int end = old.index().blockCount(); nextBlock < end; nextBlock++) {
      Block block = old.block(nextBlock);
      List<Version> versions = old.versions(nextBlock);
      for (int i = 0; i < versions.size(); i++) {
        encoder.add(block.entries().get(i), versions.get(i));
      }
      encoder.endBlock(block.end());
      save();
    }
    sync();
    return next;
  }

  @Override
  public void close() {
    encoder.close();
  }

  /** Positions before the horizon are made up, but their counts are true, which a salvage needs. */
  private void pack(Version version) {
    packed = Positions.after(packed, version, 1, Fields.valueBytes(version.fields()));
    encoder.add(new Block.Entry(version.sequence(), 0, false, IdTable.hash(version.id())), version);
    if (encoder.isBlockFull()) {
      encoder.endBlock(packed);
      save();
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
