package nearjoin.records.store;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;

/**
 * Finds the live versions that may have an id, in one long for each record: 28 bits of the id's
 * hash, then 36 of the sequence number. The ids themselves stay in the log, which has the last
 * word.
 */
final class IdTable {
  private static final int SEQUENCE_BITS = 36;
  static final long MAX_SEQUENCE = (1L << SEQUENCE_BITS) - 1;
  static final long MAX_RECORDS = 100_000_000;

  private final Slots slots = new Slots();

  static int hash(String id) {
    return hashPart(Positions.hash(id));
  }

  void add(int idHash, long sequence) {
    slots.add(key(idHash, sequence));
  }

  boolean remove(int idHash, long sequence) {
    return slots.remove(key(idHash, sequence));
  }

  long[] candidates(int idHash) {
    return slots.sequencesWith(idHash);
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
