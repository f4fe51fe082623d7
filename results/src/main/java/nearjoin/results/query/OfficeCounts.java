package nearjoin.results.query;

import java.util.Arrays;
import java.util.BitSet;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.SegmentRecords;

/**
 * The records of some of a segment's clusters, counted by office. It never changes.
 *
 * @param byOffice by the segment's numbers for the offices
 */
public record OfficeCounts(BitSet clusters, int[] byOffice) {
  /** Jumping to one cluster's records takes as long as passing this many in their order. */
  private static final int RECORDS_FOR_A_JUMP = 16;

  public static final OfficeCounts NONE = new OfficeCounts(new BitSet(), new int[0]);

  /** The counts of other clusters, at the cost of the difference. */
  public OfficeCounts movedTo(LiveSegment segment, BitSet others) {
    BitSet changed = (BitSet) others.clone();
    changed.xor(clusters);
    if (changed.cardinality() > segment.records().size() / RECORDS_FOR_A_JUMP) {
      return countAll(segment, others);
    }
    int[] counts = Arrays.copyOf(byOffice, segment.records().offices().size());
    for (int at = changed.nextSetBit(0); at >= 0; at = changed.nextSetBit(at + 1)) {
      for (int record : segment.clusters().members(at)) {
        counts[segment.records().officeNumber(record)] += others.get(at) ? 1 : -1;
      }
    }
    return new OfficeCounts(changed.isEmpty() ? clusters : others, counts);
  }

  private static OfficeCounts countAll(LiveSegment segment, BitSet clusters) {
    SegmentRecords records = segment.records();
    int[] counts = new int[records.offices().size()];
    for (int office = 0, record = 0; office < counts.length; office++) {
      for (int end = records.end(records.offices().get(office)); record < end; record++) {
        counts[office] += clusters.get(segment.clusters().of(record)) ? 1 : 0;
      }
    }
    return new OfficeCounts(clusters, counts);
  }
}
