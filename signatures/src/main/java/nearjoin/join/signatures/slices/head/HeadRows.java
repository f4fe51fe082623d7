package nearjoin.join.signatures.slices.head;

import java.util.function.Consumer;
import nearjoin.join.signatures.cell.SignatureTable;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * The step-0 rows that the head keeps itself: the crowded ones, and a tombstone for each dead one
 * that a segment still has. A slice knows of neither. All ids ascend. One thread at a time calls
 * it.
 *
 * @param onCrowded is told of rows that have been added as crowded
 */
public record HeadRows(SignatureTable table, Consumer<long[]> onCrowded) {
  /** Those that are neither crowded nor dead. */
  long[] unknownAmong(long[] ids) {
    return table.lacking(ids);
  }

  void addCrowded(long[] ids, SignatureList signatures) {
    table.addCrowded(ids, signatures);
    onCrowded.accept(ids);
  }

  long[] deadBetween(long firstId, long endId) {
    return table.uncrowdedBetween(firstId, endId);
  }

  /** No segment has these any more. */
  void forgetDead(long[] ids) {
    table.remove(ids);
  }
}
