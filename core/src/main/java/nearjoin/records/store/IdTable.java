package nearjoin.records.store;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds the live versions that may have an id, in one long for each record: 28 bits of the id's
 * hash, then 36 of the sequence number. The ids themselves stay in the log, which has the last
 * word.
 */
final class IdTable {
  private static final int SEQUENCE_BITS = 36;
  static final long MAX_SEQUENCE = (1L << SEQUENCE_BITS) - 1;
  static final long MAX_RECORDS = 100_000_000;

  private static final int MOST_MEAN_SHARD_KEYS = 11_000;

  /** By the hash's first bits. They grow one by one, so the table is never on the heap twice. */
  private List<Slots> shards = new ArrayList<>(List.of(new Slots()));

  private long size;
  private long largestSize;
  private long slots;

  static int hash(String id) {
    return hashPart(Positions.hash(id));
  }

  void add(int idHash, long sequence) {
    put(key(idHash, sequence));
    largestSize = Math.max(largestSize, ++size);
    if (size > (long) MOST_MEAN_SHARD_KEYS * shards.size()) {
      splitShards();
    }
  }

  boolean remove(int idHash, long sequence) {
    boolean removed = shardOf(idHash).remove(key(idHash, sequence));
    size -= removed ? 1 : 0;
    return removed;
  }

  long[] candidates(int idHash) {
    return shardOf(idHash).sequencesWith(idHash);
  }

  long largestSize() {
    return largestSize;
  }

  long heapBytes() {
    return Long.BYTES * slots;
  }

  private void put(long key) {
    Slots shard = shardOf(hashPart(key));
    int before = shard.keys.length;
    shard.add(key);
    slots += shard.keys.length - before;
  }

  private Slots shardOf(int idHash) {
    return shards.get((int) Math.unsignedMultiplyHigh(key(idHash, 0), shards.size()));
  }

  private void splitShards() {
    List<Slots> old = shards;
    shards =
        Stream.generate(Slots::new)
            .limit(2L * old.size())
            .collect(Collectors.toCollection(ArrayList::new));
    slots = 0;
    while (!old.isEmpty()) {
      // In the order of their slots, they would crowd the start of a table that is still small.
      LongStream.of(old.removeLast().toArray()).sorted().forEach(this::put);
    }
  }

  private static long key(int idHash, long sequence) {
    return (long) idHash << SEQUENCE_BITS | sequence;
  }

  static int hashPart(long key) {
    return (int) (key >>> SEQUENCE_BITS);
  }

  /** Placed by the hash alone, so linear probing keeps all keys of one hash in one run of slots. */
  private static final class Slots extends LongHashSet {
    @Override
    protected int hashKey(long key) {
      return hashPart(key);
    }

    long[] sequencesWith(int idHash) {
      LongArrayList found = new LongArrayList();
      for (int slot = idHash & mask; keys[slot] != 0; slot = (slot + 1) & mask) {
        if (hashPart(keys[slot]) == idHash) {
          found.add(keys[slot] & MAX_SEQUENCE);
        }
      }
      return found.toArray();
    }
  }
}
