package nearjoin.results.blocks;

import java.util.Arrays;
import java.util.stream.IntStream;
import nearjoin.common.concurrent.SignOfLife;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.RecordOffices;

/** Lists a block's pairs, with exact scores. It reuses one row, so it serves one thread. */
public final class BlockExpander {
  private static final int MEMBERS_WORTH_A_YIELD = 4096;

  private final Threshold threshold;
  private final OverlapRows rows;
  private final int[] offices;
  private final int[] sizes;
  private final int[] overlaps;

  public BlockExpander(Block block, RecordOffices records, Threshold threshold) {
    this.threshold = threshold;
    rows = new OverlapRows(block.sets());
    offices = Arrays.stream(block.records()).map(records::officeNumber).toArray();
    sizes = IntStream.range(0, block.size()).map(block.sets()::size).toArray();
    overlaps = new int[block.size()];
  }

  /** Takes the partners of one member. */
  public interface PartnerSink {
    void accept(int partner, int overlap, int union);
  }

  /** Reports the member's partners among the members from {@code from} on. */
  @SuppressWarnings("ThreadPriorityCheck")
  public void forEachPartner(int member, int from, PartnerSink sink) {
    if (overlaps.length >= MEMBERS_WORTH_A_YIELD) {
      // Nothing preempts a virtual thread, and a long expansion must not starve the node's others.
      Thread.yield();
    }
    SignOfLife.give();
    rows.fill(member, from, overlaps);
    for (int other = from; other < overlaps.length; other++) {
      int union = sizes[member] + sizes[other] - overlaps[other];
      if (offices[other] != offices[member] && threshold.isMetBy(overlaps[other], union)) {
        sink.accept(other, overlaps[other], union);
      }
    }
  }
}
