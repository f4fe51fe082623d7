package nearjoin.results.query;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import nearjoin.results.segment.LiveSegment;

/**
 * Counts the records of some clusters by office. Each segment remembers its last set of clusters
 * for each purpose, so a count costs only what has changed since.
 */
public final class OfficeCounts {
  private final int[] byOffice;
  private BitSet counted = new BitSet();

  private OfficeCounts(int offices) {
    byOffice = new int[offices];
  }

  /**
   * Adds to the counts.
   *
   * @param purpose one of a few constants, each for sets that change little from call to call
   */
  public static void add(
      String purpose, LiveSegment segment, BitSet clusters, Map<String, Long> counts) {
    List<String> offices = segment.records().offices();
    int[] found =
        segment
            .segment()
            .file()
            .memo()
            .get(
                List.of(OfficeCounts.class, purpose),
                OfficeCounts.class,
                () -> new OfficeCounts(offices.size()))
            .moveTo(segment, clusters);
    for (int office = 0; office < found.length; office++) {
      counts.merge(offices.get(office), (long) found[office], Long::sum);
    }
  }

  /** Changes nothing until all is read, since a read may meet a damaged page. */
  private synchronized int[] moveTo(LiveSegment segment, BitSet clusters) {
    BitSet changed = (BitSet) clusters.clone();
    changed.xor(counted);
    int[] counts = byOffice.clone();
    for (int at = changed.nextSetBit(0); at >= 0; at = changed.nextSetBit(at + 1)) {
      for (int record : segment.clusters().members(at)) {
        counts[segment.records().officeNumber(record)] += clusters.get(at) ? 1 : -1;
      }
    }
    counted = (BitSet) clusters.clone();
    System.arraycopy(counts, 0, byOffice, 0, counts.length);
    return counts;
  }
}
