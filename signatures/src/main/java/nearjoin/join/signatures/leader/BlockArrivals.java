package nearjoin.join.signatures.leader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import nearjoin.results.Blocks;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultDelta;

/**
 * The records that join a block. An interim result may list an earlier version of one with an
 * absent office's record. If that is in the same block, the two ids would be paired twice.
 */
final class BlockArrivals {
  private record Key(String office, String id) {}

  private final Blocks base;
  private final Map<Key, Integer> changeByRecord = new HashMap<>();
  private final Map<Integer, Integer> changeByBaseBlock = new HashMap<>();

  BlockArrivals(List<ResultDelta.BlockChange> changes, Blocks base) {
    this.base = base;
    for (int change = 0; change < changes.size(); change++) {
      for (ResultDelta.Member member : changes.get(change).added()) {
        changeByRecord.put(keyOf(member.record()), change);
      }
      for (int block : changes.get(change).baseBlocks()) {
        changeByBaseBlock.put(block, change);
      }
    }
  }

  /** Whether a version of the first record joins the block that has the second. */
  boolean joins(RecordRef record, RecordRef member) {
    Integer change = changeByRecord.get(keyOf(record));
    return change != null
        && (change.equals(changeByRecord.get(keyOf(member)))
            || change.equals(
                changeByBaseBlock.get(base.blockOf(member.office(), member.sequence()))));
  }

  /** Whether a version of one of the base's records joins the block that it was in. */
  boolean rejoins(RecordRef record) {
    Integer change = changeByRecord.get(keyOf(record));
    return change != null
        && change.equals(changeByBaseBlock.get(base.blockOf(record.office(), record.sequence())));
  }

  private static Key keyOf(RecordRef record) {
    return new Key(record.office(), record.id());
  }
}
