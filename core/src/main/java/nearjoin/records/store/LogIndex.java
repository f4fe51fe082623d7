package nearjoin.records.store;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;

/**
 * What memory holds of one log. It changes only by {@link #add}, so a running store and a restarted
 * one reach their state by the same path. Thread-safe.
 */
final class LogIndex {
  static final long NO_LINEAGE = 0;

  private static final Map.Entry<Long, byte[]> NO_DICTIONARY = Map.entry(0L, new byte[0]);

  private final PagedLongList blockOffsets = new PagedLongList();
  private final PagedLongList blockEnds = new PagedLongList();
  private final LongArrayList dictionaryOffsets = new LongArrayList();

  /**
   * Other generations share it, so only the writes after {@link #packedUpTo} and up to the position
   * count.
   */
  private final VersionIndex versions;

  private final long packedUpTo;

  /** Those up to {@link #packedUpTo}, which stand for the deaths that a compaction has dropped. */
  private final Deaths tombstones = new Deaths();

  private final Touches touches;
  private final Provenance provenance = new Provenance();
  private final BranchList branches = new BranchList();
  private Map.Entry<Long, byte[]> newestDictionary = NO_DICTIONARY;
  private Position position = Positions.START;
  private Position horizon = Positions.START;
  private long lineage = NO_LINEAGE;
  private long lengthBytes;
  private int lastChecksum;
  private long loggedTouches;
  private long touchBytes;

  LogIndex() {
    this(new VersionIndex(), new Touches(), 0);
  }

  private LogIndex(VersionIndex versions, Touches touches, long packedUpTo) {
    this.versions = versions;
    this.touches = touches;
    this.packedUpTo = packedUpTo;
  }

  /** An empty one for the next generation, which drops the versions that were dead by a write. */
  LogIndex successor(long deadBy) {
    return new LogIndex(versions, touches, Math.max(packedUpTo, deadBy));
  }

  /** Until {@link #unpin}, it stays valid whatever generations follow. */
  void pin() {
    versions.pin(packedUpTo);
  }

  void unpin() {
    versions.unpin(packedUpTo);
  }

  /** Counts twice what each generation has of its own, so it covers a compaction. */
  synchronized long heapBytes() {
    long own = blockOffsets.heapBytes() + blockEnds.heapBytes() + tombstones.heapBytes();
    return versions.heapBytes() + touches.heapBytes() + 2 * own;
  }

  /** No more records are replaced or deleted between any two snapshots. */
  synchronized long mostChangedRecords() {
    return Math.min(
        versions.mostLive(),
        versions.deaths().countBetween(horizon.sequence(), position.sequence()));
  }

  /** Takes in the log's next frame. */
  synchronized void add(Frame frame) {
    switch (frame.kind()) {
      case Frame.OPENING -> {}
      case Frame.LINEAGE -> lineage = frame.reader().fixed(Long.BYTES);
      case Frame.BRANCH -> branches.add(Branch.decode(frame));
      case Frame.DICTIONARY -> {
        dictionaryOffsets.add(lengthBytes);
        newestDictionary = Map.entry(lengthBytes, frame.body());
      }
      case Frame.TOUCHES -> {
        loggedTouches += touches.add(frame);
        touchBytes += frame.length();
      }
      case Frame.BLOCK -> addBlock(Block.decode(frame));
      default -> throw ByteReader.malformed("a frame of the unknown kind " + frame.kind());
    }
    lengthBytes += frame.length();
    lastChecksum = frame.checksum();
  }

  synchronized Position position() {
    return position;
  }

  synchronized BranchPosition touchedHead() {
    long sequence = position.sequence();
    return new BranchPosition(position, branches.of(sequence), touches.countAfter(sequence));
  }

  BranchList branches() {
    return branches;
  }

  Touches touches() {
    return touches;
  }

  /** About how much of the log holds touches that later ones have replaced. */
  synchronized long staleTouchBytes() {
    long stale = loggedTouches - touches.size();
    return stale <= 0 ? 0 : Math.round((double) stale / loggedTouches * touchBytes);
  }

  synchronized long lineage() {
    return lineage;
  }

  /** The earliest position that a snapshot can have. */
  synchronized Position horizon() {
    return horizon;
  }

  synchronized long lengthBytes() {
    return lengthBytes;
  }

  synchronized int lastChecksum() {
    return lastChecksum;
  }

  synchronized int blockCount() {
    return blockOffsets.size();
  }

  synchronized long offsetOf(int block) {
    return blockOffsets.get(block);
  }

  synchronized long endOf(int block) {
    return blockEnds.get(block);
  }

  /** How many blocks end at or before the sequence number: the first to hold a later write. */
  synchronized int blocksUpTo(long sequence) {
    return countUpTo(sequence, blockEnds.size(), blockEnds::get);
  }

  /** The offset of the dictionary that is in force at an offset, or 0 for none. */
  synchronized long dictionaryFor(long offset) {
    int before = countUpTo(offset, dictionaryOffsets.size(), dictionaryOffsets::get);
    return before == 0 ? 0 : dictionaryOffsets.get(before - 1);
  }

  /** Under its offset; it may be empty. All of them would take a hundredth of the log in heap. */
  synchronized Map.Entry<Long, byte[]> newestDictionary() {
    return newestDictionary;
  }

  /** The versions that were live after the write of this number, and whose ids hash as this one. */
  synchronized long[] candidatesFor(String id, long sequence) {
    return versions.liveAt(IdTable.hash(id), ownUpTo(sequence));
  }

  synchronized long[] liveCandidatesFor(String id) {
    return candidatesFor(id, position.sequence());
  }

  synchronized boolean isLive(Block.Entry put) {
    return LongStream.of(versions.liveAt(put.idHash(), position.sequence()))
        .anyMatch(it -> it == put.sequence());
  }

  synchronized long[] deadCandidatesFor(String id, long diedAfter) {
    int idHash = IdTable.hash(id);
    long from = Math.max(packedUpTo, diedAfter);
    return LongStream.concat(
            LongStream.of(tombstones.ofIdBetween(idHash, diedAfter, packedUpTo)),
            LongStream.of(versions.deaths().ofIdBetween(idHash, from, position.sequence())))
        .toArray();
  }

  synchronized boolean hasDeathsAfter(long sequence) {
    return deathsBetween(sequence, position.sequence()) > 0;
  }

  synchronized long sourceOf(long version) {
    return provenance.sourceOf(version);
  }

  synchronized long ownerOf(long version) {
    return provenance.ownerOf(version);
  }

  synchronized long tagOf(long version) {
    return provenance.tagOf(version);
  }

  synchronized Map<Long, Long> recordsBySource() {
    return provenance.liveBySource();
  }

  /** For a write that this generation has. */
  boolean hasDied(long version, long bySequence) {
    return versions.deaths().hasDied(version, bySequence);
  }

  synchronized int deathsUpTo(long sequence) {
    return deathsBetween(0, sequence);
  }

  /** The numbers of the last deletions that the log holds up to this write, ascending. */
  synchronized long[] lastDeletionsUpTo(long sequence, int most) {
    return LongStream.concat(
            LongStream.of(
                versions.deaths().lastDeletionsBetween(packedUpTo, ownUpTo(sequence), most)),
            LongStream.of(tombstones.lastDeletionsBetween(0, sequence, most)))
        .limit(most)
        .sorted()
        .toArray();
  }

  /**
   * The versions that a write after {@code from}, up to and including {@code to}, has ended.
   * Neither may lie before the horizon.
   */
  synchronized long[] diedBetween(long from, long to) {
    return versions.deaths().between(from, ownUpTo(to));
  }

  /** Live and dead together. */
  synchronized long versionCount() {
    return position.records() + deathsUpTo(position.sequence());
  }

  private int deathsBetween(long from, long to) {
    return tombstones.countBetween(from, to)
        + versions.deaths().countBetween(Math.max(packedUpTo, from), ownUpTo(to));
  }

  private long ownUpTo(long sequence) {
    return Math.min(sequence, position.sequence());
  }

  private void addBlock(Block block) {
    long previous = position.sequence();
    for (Block.Entry entry : block.entries()) {
      if (entry.sequence() <= previous) {
        throw ByteReader.malformed("write " + entry.sequence() + " after write " + previous);
      }
      previous = entry.sequence();
      addEntry(entry);
    }
    blockOffsets.add(lengthBytes);
    blockEnds.add(block.end().sequence());
    position = block.end();
    if (block.horizon()) {
      horizon = position;
    }
  }

  private void addEntry(Block.Entry entry) {
    if (entry.kind() == Block.Kind.CLAIM) {
      provenance.assign(entry.target(), entry.source());
      return;
    }
    versions.add(entry);
    if (entry.target() != 0) {
      provenance.end(entry.target());
    } else if (Tombstone.is(entry) && entry.sequence() <= packedUpTo) {
      tombstones.add(entry.sequence(), entry);
    }
    if (entry.kind().hasSource()) {
      provenance.assign(entry.sequence(), entry.source());
    } else if (entry.makesVersion() && entry.target() != 0) {
      provenance.inherit(entry.sequence(), entry.target());
    }
  }

  /** How many of the ascending values are at most the bound. */
  static int countUpTo(long bound, int size, IntToLongFunction valueAt) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (valueAt.applyAsLong(middle) <= bound) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
