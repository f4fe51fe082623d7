package nearjoin.results.update;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.ResultDelta;
import nearjoin.results.ResultHeap;
import nearjoin.results.query.Result;
import nearjoin.results.segment.Manifest;

/**
 * How a result is built, apart from its changes. Every part of an update starts with these.
 *
 * @param fromNothing whether nothing carries over from the base
 * @param newSince the generation of the night before, which decides what is new
 * @param segmentRecords the most records in a segment, unless one cluster has more. Once all are
 *     upgraded, a segment holds only what takes as much heap as so many usual records
 * @param compacts whether older segments may be rewritten too
 * @param amends whether it corrects a published result, in which no cluster is to become new
 * @param allUpgraded whether a cluster is new if it has other records in the old number, and
 *     segments are weighed by their heap. Voters of 0.4.0 only count records, and cannot read this
 */
public record UpdateOptions(
    Threshold threshold,
    boolean fromNothing,
    int newSince,
    int segmentRecords,
    boolean compacts,
    boolean amends,
    boolean allUpgraded) {
  /** Building such a segment takes about 500 MB of heap. */
  public static final int SEGMENT_RECORDS = 2_000_000;

  private static final int AMENDS = 1;
  private static final int ALL_UPGRADED = 2;

  /** For a result whose base is that of the night before. */
  public static UpdateOptions of(Result base, ResultDelta delta, Threshold threshold) {
    return new UpdateOptions(
        threshold,
        delta.fromNothing(),
        base.segments().manifest().generation(),
        ResultHeap.OF_THIS_NODE.segmentRecords(SEGMENT_RECORDS),
        true,
        false,
        true);
  }

  /** For a correction to a result, which leaves its other segments alone. */
  static UpdateOptions amending(Manifest old) {
    return new UpdateOptions(
        old.threshold(), false, old.newSince(), SEGMENT_RECORDS, false, true, false);
  }

  public UpdateOptions newSince(Result nightBefore) {
    // Generations start again after a result was lost.
    int generation = Math.min(newSince, nightBefore.segments().manifest().generation());
    return new UpdateOptions(
        threshold, fromNothing, generation, segmentRecords, compacts, amends, allUpgraded);
  }

  public UpdateOptions withSegmentsOf(int records) {
    return new UpdateOptions(
        threshold, fromNothing, newSince, records, compacts, amends, allUpgraded);
  }

  public UpdateOptions withoutCompaction() {
    return new UpdateOptions(
        threshold, fromNothing, newSince, segmentRecords, false, amends, allUpgraded);
  }

  public UpdateOptions withAllUpgraded(boolean are) {
    return new UpdateOptions(
        threshold, fromNothing, newSince, segmentRecords, compacts, amends, are);
  }

  long segmentBytes() {
    return segmentRecords * ResultHeap.RECORD_BYTES;
  }

  void write(ByteWriter out) {
    out.text(threshold.toString())
        .flag(fromNothing)
        .number(newSince)
        .number(segmentRecords)
        .flag(compacts)
        .number((amends ? AMENDS : 0) | (allUpgraded ? ALL_UPGRADED : 0));
  }

  static UpdateOptions read(ByteReader in) {
    Threshold threshold = Threshold.parse(in.text());
    boolean fromNothing = in.flag();
    int newSince = in.smallNumber();
    int segmentRecords = in.smallNumber();
    boolean compacts = in.flag();
    int bits = in.below(2 * ALL_UPGRADED);
    return new UpdateOptions(
        threshold,
        fromNothing,
        newSince,
        segmentRecords,
        compacts,
        (bits & AMENDS) != 0,
        (bits & ALL_UPGRADED) != 0);
  }
}
