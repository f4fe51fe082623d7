package nearjoin.records.store;

import com.carrotsearch.hppc.LongArrayList;
import java.util.BitSet;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;

/**
 * What memory holds of one log. It changes only by {@link #add}, so a running store and a restarted
 * one reach their state by the same path. Thread-safe.
 */
final class LogIndex {
  static final long NO_LINEAGE = 0;

  private static final Map.Entry<Long, byte[]> NO_DICTIONARY = Map.entry(0L, new byte[0]);

  private final LongArrayList blockOffsets = new LongArrayList();
  private final LongArrayList blockEnds = new LongArrayList();
  private final LongArrayList dictionaryOffsets = new LongArrayList();
  private final IdTable liveIds = new IdTable();
  private final LongArrayList deadInOrderOfDeath = new LongArrayList();
  private final BitSet deathsByDeletion = new BitSet();
  private final DeathsById deathsById = new DeathsById();
  private final PagedLongMap diedAt = new PagedLongMap(Long.MAX_VALUE);
  private final Touches touches = new Touches();
  private final Provenance provenance = new Provenance();
  private final BranchList branches = new BranchList();
  private Map.Entry<Long, byte[]> newestDictionary = NO_DICTIONARY;
  private Position position = Positions.START;
  private Position horizon = Positions.START;
  private long lineage = NO_LINEAGE;
  private long lengthBytes;
  private int lastChecksum;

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
      case Frame.TOUCHES -> touches.add(frame);
      case Frame.BLOCK -> addBlock(Block.decode(frame));
      default -> throw ByteReader.malformed("a frame of the unknown kind " + frame.kind());
    }
    lengthBytes += frame.length();
    lastChecksum = frame.checksum();
  }

  synchronized Position position() {
    return position;
  }

  BranchList branches() {
    return branches;
  }

  Touches touches() {
    return touches;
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
    return LongStream.concat(LongStream.of(liveCandidatesFor(id)), diedAfter(sequence, id))
        .filter(version -> version <= sequence)
        .toArray();
  }

  synchronized long[] liveCandidatesFor(String id) {
    return liveIds.candidates(IdTable.hash(id));
  }

  synchronized boolean isLive(Block.Entry put) {
    return LongStream.of(liveIds.candidates(put.idHash())).anyMatch(it -> it == put.sequence());
  }

  synchronized long[] deadCandidatesFor(String id, long diedAfter) {
    return diedAfter(diedAfter, id).toArray();
  }

  synchronized boolean hasDeathsAfter(long sequence) {
    int deaths = deadInOrderOfDeath.size();
    return deaths > 0 && diedAt.get(deadInOrderOfDeath.get(deaths - 1)) > sequence;
  }

  synchronized long sourceOf(long version) {
    return provenance.sourceOf(version);
  }

  synchronized Map<Long, Long> recordsBySource() {
    return provenance.liveBySource();
  }

  synchronized boolean hasDied(long version, long bySequence) {
    return diedAt.get(version) <= bySequence;
  }

  synchronized int deathsUpTo(long sequence) {
    return countUpTo(
        sequence, deadInOrderOfDeath.size(), death -> diedAt.get(deadInOrderOfDeath.get(death)));
  }

  /** The numbers of the last deletions that the log holds up to this write, ascending. */
  synchronized long[] lastDeletionsUpTo(long sequence, int most) {
    return IntStream.iterate(
            deathsByDeletion.previousSetBit(deathsUpTo(sequence) - 1),
            death -> death >= 0,
            death -> deathsByDeletion.previousSetBit(death - 1))
        .limit(most)
        .mapToLong(death -> diedAt.get(deadInOrderOfDeath.get(death)))
        .sorted()
        .toArray();
  }

  /** The versions that a write after {@code from}, up to and including {@code to}, has ended. */
  synchronized long[] diedBetween(long from, long to) {
    return IntStream.range(deathsUpTo(from), deathsUpTo(to))
        .mapToLong(deadInOrderOfDeath::get)
        .toArray();
  }

  /** Live and dead together. */
  synchronized long versionCount() {
    return position.records() + deadInOrderOfDeath.size();
  }

  private LongStream diedAfter(long sequence, String id) {
    return deathsById
        .from(deathsUpTo(sequence), IdTable.hash(id))
        .mapToLong(deadInOrderOfDeath::get);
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
    if (entry.target() != 0) {
      if (!liveIds.remove(entry.idHash(), entry.target())) {
        throw ByteReader.malformed("write " + entry.sequence() + " ending no live version");
      }
      addDeath(entry.target(), entry);
      provenance.end(entry.target());
    } else if (Tombstone.is(entry)) {
      // As a version that died at birth, it is in no snapshot, and compaction drops it in its turn.
      addDeath(entry.sequence(), entry);
    }
    if (entry.makesVersion()) {
      liveIds.add(entry.idHash(), entry.sequence());
    }
    if (entry.kind().hasSource()) {
      provenance.assign(entry.sequence(), entry.source());
    }
  }

  private void addDeath(long version, Block.Entry by) {
    deathsByDeletion.set(deadInOrderOfDeath.size(), by.kind() == Block.Kind.DELETION);
    deadInOrderOfDeath.add(version);
    deathsById.add(by.idHash());
    diedAt.put(version, by.sequence());
  }

  /** How many of the ascending values are at most the bound. */
  private static int countUpTo(long bound, int size, IntToLongFunction valueAt) {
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
