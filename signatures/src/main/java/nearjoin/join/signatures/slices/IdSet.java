package nearjoin.join.signatures.slices;

import java.util.Arrays;
import java.util.BitSet;
import java.util.PrimitiveIterator;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * Signature ids, in blocks of neighbours. A block is written as a list or as a bitmap, so the set
 * takes little more than a bit for each id that it could hold, however many it does.
 */
public final class IdSet {
  private static final int BLOCK_BITS = 14;
  private static final int BLOCK_IDS = 1 << BLOCK_BITS;

  private final SortedMap<Long, BitSet> blocks = new TreeMap<>();

  public void add(long id) {
    blocks.computeIfAbsent(id >>> BLOCK_BITS, _ -> new BitSet()).set((int) (id & (BLOCK_IDS - 1)));
  }

  public PrimitiveIterator.OfLong ascending() {
    return blocks.entrySet().stream()
        .flatMapToLong(
            it -> it.getValue().stream().mapToLong(at -> (it.getKey() << BLOCK_BITS) + at))
        .iterator();
  }

  void write(ByteWriter out) {
    out.ascending(blocks.keySet().stream().mapToLong(Long::longValue).toArray());
    for (BitSet block : blocks.values()) {
      if (block.cardinality() > block.length() / Byte.SIZE) {
        out.flag(true).bytes(block.toByteArray());
      } else {
        out.flag(false).ascending(block.stream().asLongStream().toArray());
      }
    }
  }

  static IdSet read(ByteReader in) {
    IdSet set = new IdSet();
    for (long block : in.ascending()) {
      if (in.flag()) {
        set.blocks.put(block, BitSet.valueOf(in.bytes()));
      } else {
        Arrays.stream(in.ascending()).forEach(at -> set.add((block << BLOCK_BITS) + at));
      }
    }
    return set;
  }
}
