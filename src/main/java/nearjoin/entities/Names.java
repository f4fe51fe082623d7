package nearjoin.entities;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import nearjoin.common.codec.Hashes;
import nearjoin.results.StoredIds;
import nearjoin.results.segment.IdIndex;

/** Numbers the names of some records, in the order of their arrival. */
final class Names {
  /** The heap for a name, from here until its segment is encoded, without its id. */
  private static final long NAME_BYTES = 200;

  /** As it was read, as it is encoded, and in its file. */
  private static final long ID_COPIES = 3;

  private final IntArrayList offices = new IntArrayList();
  private final List<byte[]> ids = new ArrayList<>();
  private final LongArrayList idHashes = new LongArrayList();

  /** By a hash of office and id. Of two names with one hash, the later takes the next free key. */
  private final LongIntHashMap byHash = new LongIntHashMap();

  private long idBytes;

  static long heapBytes(long names, long idBytes) {
    return NAME_BYTES * names + ID_COPIES * idBytes;
  }

  /**
   * Returns the name's number. Each erased record gets a new one.
   *
   * @param office its number in {@link Sources}
   */
  int add(int office, byte[] storedId) {
    long idHash = IdIndex.hash(storedId);
    if (storedId.length > 0) {
      long key = idHash + Hashes.mix(office);
      int slot = byHash.indexOf(key);
      for (; byHash.indexExists(slot); slot = byHash.indexOf(++key)) {
        int known = byHash.indexGet(slot);
        if (office(known) == office && Arrays.equals(storedId(known), storedId)) {
          return known;
        }
      }
      byHash.indexInsert(slot, key, size());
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
}
