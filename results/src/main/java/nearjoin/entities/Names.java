package nearjoin.entities;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import nearjoin.common.codec.Hashes;
import nearjoin.results.StoredIds;

/** Numbers the names of some records, in the order of their arrival. */
final class Names {
  /** The heap for a name, from here until its segment is encoded, without its id. */
  private static final long NAME_BYTES = 200;

  /** As it was read, as it is encoded, and in its file. */
  private static final long ID_COPIES = 3;

  private final IntArrayList offices;
  private final List<byte[]> ids;
  private final LongArrayList idHashes;

  /**
   * A hash table with linear probing, at most half full. A slot has the top half of a name's hash,
   * and one more than its number, so a new name costs one miss of the processor's cache.
   */
  private long[] slots;

  private long idBytes;

  Names(int expected) {
    offices = new IntArrayList(expected);
    ids = new ArrayList<>(expected);
    idHashes = new LongArrayList(expected);
    slots = new long[2 * expected + 16];
  }

  static long heapBytes(long names, long idBytes) {
    return NAME_BYTES * names + ID_COPIES * idBytes;
  }

  /**
   * Returns the name's number. Each erased record gets a new one.
   *
   * @param office its number in {@link Sources}
   */
  int add(int office, byte[] storedId, long idHash) {
    if (storedId.length > 0) {
      if (2L * size() >= slots.length) {
        grow();
      }
      long tag = (idHash + Hashes.mix(office)) >>> Integer.SIZE;
      int slot = home(tag);
      for (; slots[slot] != 0; slot = after(slot)) {
        int known = (int) slots[slot] - 1;
        if (slots[slot] >>> Integer.SIZE == tag
            && office(known) == office
            && Arrays.equals(storedId(known), storedId)) {
          return known;
        }
      }
      slots[slot] = tag << Integer.SIZE | (size() + 1);
    }
    offices.add(office);
    ids.add(storedId);
    idHashes.add(idHash);
    idBytes += storedId.length;
    return size() - 1;
  }

  int size() {
    return ids.size();
  }

  long heapBytes() {
    return heapBytes(size(), idBytes);
  }

  int office(int name) {
    return offices.get(name);
  }

  byte[] storedId(int name) {
    return ids.get(name);
  }

  long idHash(int name) {
    return idHashes.get(name);
  }

  /** In the order of {@link RecordName}. */
  int compare(int a, int b) {
    return office(a) != office(b)
        ? Integer.compare(office(a), office(b))
        : Arrays.compareUnsigned(StoredIds.utf8(storedId(a)), StoredIds.utf8(storedId(b)));
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (long entry : old) {
      if (entry != 0) {
        int slot = home(entry >>> Integer.SIZE);
        while (slots[slot] != 0) {
          slot = after(slot);
        }
        slots[slot] = entry;
      }
    }
  }

  private int home(long tag) {
    return (int) ((tag * slots.length) >>> Integer.SIZE);
  }

  private int after(int slot) {
    return slot + 1 == slots.length ? 0 : slot + 1;
  }
}
