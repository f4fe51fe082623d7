package nearjoin.results.blocks;

import static nearjoin.common.codec.ByteReader.malformed;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.BitSet;
import java.util.List;
import nearjoin.results.Blocks;
import nearjoin.results.RecordTable;

/** Which block holds which record. Records outside blocks cost a bit at most. */
public final class BlockIndex {
  private final IntIntHashMap blockOfMember;

  /** Most records are in no block, and this says so sooner than the map. */
  private final BitSet members = new BitSet();

  public BlockIndex(RecordTable records, List<CountedBlock> blocks) {
    blockOfMember = new IntIntHashMap(blocks.stream().mapToInt(it -> it.block().size()).sum());
    for (int number = 0; number < blocks.size(); number++) {
      for (int record : blocks.get(number).block().records()) {
        members.set(record);
        if (!blockOfMember.putIfAbsent(record, number)) {
          throw malformed("a record of " + records.office(record) + " in two blocks");
        }
      }
    }
  }

  /** The block's number, or {@link Blocks#NONE}. */
  public int blockOf(int record) {
    return members.get(record) ? blockOfMember.get(record) : Blocks.NONE;
  }

  public boolean holdsTogether(int a, int b) {
    int block = blockOf(a);
    return block != Blocks.NONE && block == blockOf(b);
  }
}
