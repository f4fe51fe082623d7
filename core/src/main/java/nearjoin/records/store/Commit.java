package nearjoin.records.store;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongLongHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Touches.Touch;
import nearjoin.records.tokens.Fields;

/** Decides what the changes of one sync do, in order, and encodes those that do something. */
final class Commit {
  private final LogReader saved;
  private final LogEncoder encoder;
  private final long lastDroppedDeletion;

  /** The records that this commit has changed, which the index does not know yet. */
  private final Map<String, Optional<Version>> unsaved = new HashMap<>();

  private final LongLongHashMap unsavedSources = new LongLongHashMap();
  private final boolean logsTouches;
  private final LongHashSet savedAgain = new LongHashSet();
  private final Set<String> erased = new HashSet<>();
  private final StoreHeap heap;
  private Position position;

  Commit(LogReader saved, LogEncoder encoder, long lastDroppedDeletion, boolean logsTouches) {
    this.logsTouches = logsTouches;
    this.saved = saved;
    this.encoder = encoder;
    this.lastDroppedDeletion = lastDroppedDeletion;
    this.position = saved.index().position();
    this.heap = StoreHeap.of(saved.index());
  }

  /** Whether {@link #apply} may replace, delete or revive a record, or give it to a source. */
  boolean wouldOverwrite(Change change, WriteGuard guard) {
    String id = change.id();
    Optional<Version> old = liveVersion(id);
    if (old.isEmpty()) {
      return !change.isDelete()
          && (mayLackTombstones() || wasDeletedAfter(id, 0))
          && mayCreate(id, guard);
    }
    long source = sourceOf(old.get());
    boolean repeats =
        Arrays.equals(old.get().fields(), change.fields())
            && (guard.source() == source || guard.source() == WriteGuard.NO_SOURCE);
    return !repeats && mayReplace(old.get(), guard);
  }

  Receipt apply(Change change, WriteGuard guard) {
    heap.requireRoomFor(change);
    String id = change.id();
    Optional<Version> old = liveVersion(id);
    if (change.isExclusive() && isChangedSince(id, old, guard.after())) {
      return new Receipt(old.map(Version::sequence).orElse(position.sequence()), false, true);
    } else if (old.isEmpty() && change.isDelete()) {
      if (!wasDeletedAfter(id, change.isOnce() ? 0 : guard.after())) {
        appendTombstone(id);
      } else if (change.isOnce() && !wasDeletedAfter(id, guard.after())) {
        erased.add(id);
      }
      return new Receipt(position.sequence(), false);
    } else if (old.isEmpty() && !mayCreate(id, guard)) {
      return leaveOut();
    } else if (old.isEmpty() && (guard.after() < lastDroppedDeletion || missesLostTouch(guard))) {
      return new Receipt(position.sequence(), false, true, true);
    }
    if (old.isPresent()) {
      long version = old.get().sequence();
      long source = sourceOf(old.get());
      boolean same = Arrays.equals(old.get().fields(), change.fields());
      if (same && guard.source() == source) {
        savedAgain.add(version);
        return new Receipt(version, false);
      } else if (same && guard.source() == WriteGuard.NO_SOURCE) {
        // Its writer wants it kept. A new version is safe even from a pass that is under way.
        append(change, old, WriteGuard.NO_SOURCE);
        return new Receipt(position.sequence(), false);
      } else if (!mayReplace(old.get(), guard)) {
        return new Receipt(version, false, true);
      } else if (missesLostTouch(guard)) {
        return new Receipt(version, false, true, true);
      } else if (same) {
        claim(old.get(), guard.source());
        savedAgain.add(version);
        return new Receipt(version, false);
      }
    }
    append(change, old, guard.source());
    return new Receipt(position.sequence(), true);
  }

  Receipt leaveOut() {
    return new Receipt(position.sequence(), false, true);
  }

  /** See {@link RecordStore#coverLostTouches}. */
  void noteLostTouches(long stamp) {
    long last = Math.max(stamp, saved.index().touches().last());
    encoder.addTouches(Touches.encode(last, List.of(Touches.lost(stamp))));
  }

  void beginIncarnation(int incarnation) {
    if (incarnation > position.incarnation()) {
      position = Positions.inIncarnation(position, incarnation);
      encoder.endBlock(position);
    }
  }

  /** Ends the last block, so that every position that a store reports is one that its log holds. */
  void finish() {
    if (position.records() < 0 || position.records() > position.sequence()) {
      throw new IllegalStateException("No writes can lead to " + position + ".");
    }
    if (!encoder.isBlockEmpty()) {
      encoder.endBlock(position);
    }
    if (logsTouches && savedAgain.size() + erased.size() > 0) {
      encodeTouches();
    }
  }

  private void encodeTouches() {
    long stamp = stamp();
    Stream.concat(
            LongStream.of(savedAgain.toArray())
                .sorted()
                .mapToObj(it -> new Touch(it, false, stamp)),
            erased.stream().map(id -> new Touch(IdTable.hash(id), true, stamp)))
        .gather(Gatherers.windowFixed(Touches.IN_A_FRAME))
        .forEach(some -> encoder.addTouches(Touches.encode(stamp, some)));
  }

  private long stamp() {
    return saved.index().touches().nextAfter(position.sequence());
  }

  private boolean mayReplace(Version live, WriteGuard guard) {
    long version = live.sequence();
    long touch =
        savedAgain.contains(version) ? stamp() : saved.index().touches().lastSaveOf(version);
    return guard.mayReplace(version, touch, sourceOf(live));
  }

  private boolean isChangedSince(String id, Optional<Version> live, long sequence) {
    return live.map(it -> it.sequence() > sequence).orElseGet(() -> wasDeletedAfter(id, sequence));
  }

  private boolean missesLostTouch(WriteGuard guard) {
    return !guard.hasSeen(saved.index().touches().lastLost());
  }

  private boolean mayCreate(String id, WriteGuard guard) {
    return !wasDeletedAfter(id, guard.after())
        && guard.mayRevive(
            erased.contains(id) ? stamp() : saved.index().touches().lastErasureOf(id));
  }

  private Optional<Version> liveVersion(String id) {
    return unsaved.containsKey(id) ? unsaved.get(id) : saved.liveVersion(id);
  }

  private long sourceOf(Version live) {
    return unsavedSources.getOrDefault(live.sequence(), saved.index().sourceOf(live.sequence()));
  }

  /**
   * If so, an id that looks new may have been deleted. All deaths up to the horizon are tombstones.
   */
  private boolean mayLackTombstones() {
    return saved.index().deathsUpTo(saved.index().horizon().sequence()) >= Tombstone.KEPT;
  }

  /** For a record that has no version. */
  private boolean wasDeletedAfter(String id, long sequence) {
    return sequence < position.sequence()
        && (unsaved.containsKey(id) || saved.wasEndedAfter(id, sequence));
  }

  private void append(Change change, Optional<Version> old, long source) {
    Version write = new Version(position.sequence() + 1, change.id(), change.fields());
    int moreRecords = (change.isDelete() ? 0 : 1) - (old.isPresent() ? 1 : 0);
    int oldBytes = old.map(version -> Fields.valueBytes(version.fields())).orElse(0);
    position = Positions.after(position, change, moreRecords, change.valueBytes() - oldBytes);
    unsaved.put(write.id(), change.isDelete() ? Optional.empty() : Optional.of(write));
    if (source != WriteGuard.NO_SOURCE) {
      unsavedSources.put(write.sequence(), source);
    }
    long replaced = old.map(Version::sequence).orElse(0L);
    int idHash = IdTable.hashPart(change.idHash());
    encode(
        change.isDelete()
            ? new Block.Entry(
                write.sequence(), replaced, Block.Kind.DELETION, idHash, WriteGuard.NO_SOURCE)
            : Block.Entry.put(write.sequence(), replaced, idHash, source),
        write);
  }

  private void appendTombstone(String id) {
    Version write = Tombstone.of(position.sequence() + 1, id);
    position = Positions.after(position, write, 0, 0);
    unsaved.put(id, Optional.empty());
    encode(Tombstone.entry(write.sequence(), IdTable.hash(id)), write);
  }

  /** A claim moves the position as any write does, so a rollback that loses it is seen. */
  private void claim(Version version, long source) {
    byte[] text = new ByteWriter().fixed(source, Long.BYTES).toBytes();
    Version write = new Version(position.sequence() + 1, version.id(), text);
    position = Positions.after(position, write, 0, 0);
    unsavedSources.put(version.sequence(), source);
    int idHash = IdTable.hash(write.id());
    encode(
        new Block.Entry(write.sequence(), version.sequence(), Block.Kind.CLAIM, idHash, source),
        write);
  }

  private void encode(Block.Entry entry, Version write) {
    requireWithinLimits();
    encoder.add(entry, write);
    if (encoder.isBlockFull()) {
      encoder.endBlock(position);
    }
  }

  private void requireWithinLimits() {
    if (position.records() > IdTable.MAX_RECORDS || position.sequence() > IdTable.MAX_SEQUENCE) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "An office holds at most %d records, and takes at most %d writes in its life."
              .formatted(IdTable.MAX_RECORDS, IdTable.MAX_SEQUENCE));
    }
  }
}
