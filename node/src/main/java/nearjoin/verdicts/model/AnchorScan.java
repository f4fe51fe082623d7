package nearjoin.verdicts.model;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.SegmentRecords;

/** Finds those records of a segment under which a verdict may be filed. */
final class AnchorScan {
  /** Looks into the filter miss the processor's cache. In a batch, their waits overlap. */
  private static final int BATCH = 256;

  private AnchorScan() {}

  /** The hashes of some clusters' records that pass the filter. */
  static long[] of(LiveSegment segment, BitSet clusters, AnchorFilter filter) {
    // Reading all ids in their order is quicker than jumping to many.
    if (clusters.cardinality() > segment.clusters().count() / 8) {
      return inOrder(segment, clusters, filter);
    }
    return clusters.stream()
        .flatMap(cluster -> Arrays.stream(segment.clusters().members(cluster)))
        .mapToLong(record -> Subject.hash(segment, record))
        .filter(filter::mayHave)
        .toArray();
  }

  private static long[] inOrder(LiveSegment segment, BitSet clusters, AnchorFilter filter) {
    SegmentRecords records = segment.records();
    LongArrayList passed = new LongArrayList();
    long[] hashes = new long[BATCH];
    for (String office : records.offices()) {
      long officeHash = Subject.hashOfOffice(office);
      for (int from = records.start(office), end = records.end(office); from < end; from += BATCH) {
        int count = Math.min(BATCH, end - from);
        for (int at = 0; at < count; at++) {
          hashes[at] = Subject.hash(officeHash, records.storedId(from + at));
        }
        for (int at = 0; at < count; at++) {
          if (filter.mayHave(hashes[at]) && clusters.get(segment.clusters().of(from + at))) {
            passed.add(hashes[at]);
          }
        }
      }
    }
    return passed.toArray();
  }
}
