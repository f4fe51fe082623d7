package nearjoin.results.update;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.ResultDelta;
import nearjoin.results.query.Result;

/**
 * How a result is built, apart from its changes. Every part of an update starts with these.
 *
 * @param fromNothing whether nothing carries over from the base
 * @param newSince the generation of the night before, which decides what is new
 * @param segmentRecords the most records in a segment, unless one cluster has more
 * @param compacts whether older segments may be rewritten too
 * @param amends whether it corrects a published result, in which no cluster is to become new
 */
public record UpdateOptions(
    Threshold threshold,
    boolean fromNothing,
    int newSince,
    int segmentRecords,
    boolean compacts,
    boolean amends) {
  /** Building such a segment takes about 500 MB of heap. */
  public static final int SEGMENT_RECORDS = 2_000_000;

  /** For a result whose base is that of the night before. */
  public static UpdateOptions of(Result base, ResultDelta delta, Threshold threshold) {
    return new UpdateOptions(
        threshold,
        delta.fromNothing(),
        base.segments().manifest().generation(),
        SEGMENT_RECORDS,
        true,
        false);
  }

  public UpdateOptions newSince(Result nightBefore) {
    // Generations start again after a result was lost.
    int generation = Math.min(newSince, nightBefore.segments().manifest().generation());
    return new UpdateOptions(threshold, fromNothing, generation, segmentRecords, compacts, amends);
  }

  public UpdateOptions withSegmentsOf(int records) {
    return new UpdateOptions(threshold, fromNothing, newSince, records, compacts, amends);
  }

  public UpdateOptions withoutCompaction() {
    return new UpdateOptions(threshold, fromNothing, newSince, segmentRecords, false, amends);
  }

  void write(ByteWriter out) {
    out.text(threshold.toString())
        .flag(fromNothing)
        .number(newSince)
        .number(segmentRecords)
        .flag(compacts)
        .flag(amends);
  }

  static UpdateOptions read(ByteReader in) {
    return new UpdateOptions(
        Threshold.parse(in.text()),
        in.flag(),
        in.smallNumber(),
        in.smallNumber(),
        in.flag(),
        in.flag());
  }
}
