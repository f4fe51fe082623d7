package nearjoin.records.store;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;

/**
 * Which versions are live, and when the others died. A compaction keeps their numbers, so a log's
 * generations share this, and rewriting the log takes no second copy of it. Thread-safe.
 */
final class VersionIndex {
  private final IdTable live = new IdTable();
  private final Deaths deaths = new Deaths();

  /** How many readers need the deaths after each write. */
  private final NavigableMap<Long, Integer> pins = new TreeMap<>();

  private long newestPin;
  private long lastSequence;

  /** Ignores a write that it has from an earlier generation. */
  synchronized void add(Block.Entry entry) {
    if (entry.sequence() <= lastSequence) {
      return;
    }
    lastSequence = entry.sequence();
    if (entry.target() != 0) {
      if (!live.remove(entry.idHash(), entry.target())) {
        throw ByteReader.malformed("write " + entry.sequence() + " ending no live version");
      }
      deaths.add(entry.target(), entry);
    } else if (Tombstone.is(entry)) {
      // As a version that died at birth, it is in no snapshot, and compaction drops it in its turn.
      deaths.add(entry.sequence(), entry);
    }
    if (entry.makesVersion()) {
      live.add(entry.idHash(), entry.sequence());
    }
  }

  Deaths deaths() {
    return deaths;
  }

  /** The versions that were live after the write of this number, and whose ids have the hash. */
  synchronized long[] liveAt(int idHash, long sequence) {
    long[] now = live.candidates(idHash);
    return sequence >= lastSequence
        ? now
        : LongStream.concat(
                LongStream.of(now),
                LongStream.of(deaths.ofIdBetween(idHash, sequence, lastSequence)))
            .filter(version -> version <= sequence)
            .toArray();
  }

  synchronized long mostLive() {
    return live.largestSize();
  }

  synchronized long heapBytes() {
    return live.heapBytes() + deaths.heapBytes();
  }

  /**
   * Keeps the deaths after a write for a reader. Readers open only the current generation, so none
   * that comes later needs an earlier death.
   */
  synchronized void pin(long sequence) {
    pins.merge(sequence, 1, Integer::sum);
    newestPin = Math.max(newestPin, sequence);
  }

  /** Drops the deaths that no reader needs any more. */
  synchronized void unpin(long sequence) {
    pins.computeIfPresent(sequence, (_, count) -> count == 1 ? null : count - 1);
    deaths.dropUpTo(pins.isEmpty() ? newestPin : pins.firstKey());
  }
}
