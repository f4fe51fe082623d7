package nearjoin.entities;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import nearjoin.results.Blocks;
import nearjoin.results.RecordTable;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RecordFinder;
import nearjoin.results.segment.SegmentRecords;
import nearjoin.results.segment.Segments;

/**
 * Finds the clusters that a result has only moved to another segment, as in a compaction or a run
 * from nothing. Those can outnumber a night's changes tenfold. Both segments list their records by
 * office and sequence number, so they are matched in one pass, with no search for an id.
 */
final class MovedClusters {
  private final LiveSegment segment;
  private final Segments base;

  /** For each record, the base's number for the same version, or {@link RecordTable#ABSENT}. */
  private final int[] before;

  /** Takes a cluster, and where it was. */
  interface Sink {
    void accept(int cluster, LiveSegment formerHome, int formerCluster);
  }

  /** Takes a new segment, and those of the base under its rule that are gone. */
  MovedClusters(LiveSegment segment, Segments base, RecordFinder gone) {
    this.segment = segment;
    this.base = base;
    SegmentRecords records = segment.records();
    before = new int[records.size()];
    records.offices().parallelStream()
        .forEach(
            office -> {
              int start = records.start(office);
              int[] found =
                  gone.findAll(
                      office,
                      IntStream.range(start, records.end(office))
                          .mapToLong(records.sequences()::get)
                          .toArray());
              for (int at = 0; at < found.length; at++) {
                // Sequence numbers can repeat after an accepted loss.
                before[start + at] =
                    found[at] != RecordTable.ABSENT && hasTheId(found[at], start + at)
                        ? found[at]
                        : RecordTable.ABSENT;
              }
            });
  }

  void forEach(Sink sink) {
    for (int cluster :
        IntStream.range(0, segment.clusters().count())
            .parallel()
            .filter(this::isUnchanged)
            .toArray()) {
      int record = before[segment.clusters().members(cluster)[0]];
      LiveSegment home = base.ofRecord(record);
      sink.accept(cluster, home, home.clusters().of(record - home.firstRecord()));
    }
  }

  private boolean hasTheId(int former, int record) {
    LiveSegment home = base.ofRecord(former);
    return Arrays.equals(
        home.records().storedId(former - home.firstRecord()), segment.records().storedId(record));
  }

  /**
   * A block's pairs are not listed, so a cluster with a member of one never counts as unchanged.
   */
  private boolean isUnchanged(int cluster) {
    int[] members = segment.clusters().members(cluster);
    if (before[members[0]] == RecordTable.ABSENT) {
      return false;
    }
    LiveSegment home = base.ofRecord(before[members[0]]);
    for (int member : members) {
      if (!home.has(before[member])
          || segment.segment().blockOf(member) != Blocks.NONE
          || home.segment().blockOf(before[member] - home.firstRecord()) != Blocks.NONE) {
        return false;
      }
    }
    int former = home.clusters().of(before[members[0]] - home.firstRecord());
    IntArrayList now = new IntArrayList();
    IntArrayList then = new IntArrayList();
    segment
        .segment()
        .pairs()
        .forEach(cluster, cluster + 1, 0, (a, b, _, _) -> now.add(before[a], before[b]));
    home.segment()
        .pairs()
        .forEach(former, former + 1, home.firstRecord(), (a, b, _, _) -> then.add(a, b));
    return now.equals(then);
  }
}
