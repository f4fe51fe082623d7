package nearjoin.results.update;

import java.util.Arrays;
import java.util.List;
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
 * @param newSince without digests, the generation of the night before, which decides what is new
 * @param segmentRecords a segment holds what takes as much heap as so many usual records, unless
 *     one cluster takes more
 * @param compacts whether older segments may be rewritten too
 * @param amends whether it corrects a published result, in which no cluster is to become new
 */
public record UpdateOptions(
    Threshold threshold,
    boolean fromNothing,
    int newSince,
    int segmentRecords,
    boolean compacts,
    boolean amends,
    Version version) {
  /** Building such a segment takes about 500 MB of heap. */
  public static final int SEGMENT_RECORDS = 2_000_000;

  /** The ways to build a result, one for each cluster version. They are sent by their places. */
  public enum Version {
    /** Segments are cut by the count of their records. {@link Births} tell what is new. */
    COUNTED,
    /**
     * Segments are cut by their heap, and a cluster with other records in the old number is new.
     */
    WEIGHED,
    /** The same, but the result has its records' digests, and marks what is new. */
    DIGESTS
  }

  public static UpdateOptions of(Result base, ResultDelta delta, Threshold threshold) {
    long held =
        ResultHeap.bytesWhileCut(delta.pairs().records(), delta.pairs().pairs())
            + ResultHeap.bytesOfArrivals(delta);
    return new UpdateOptions(
        threshold,
        delta.fromNothing(),
        base.segments().manifest().generation(),
        new ResultHeap(ResultHeap.OF_THIS_NODE.heapBytes() - held).segmentRecords(SEGMENT_RECORDS),
        true,
        false,
        Version.DIGESTS);
  }

  /** For a correction to a result, which leaves its layout and its other segments alone. */
  static UpdateOptions amending(Manifest old) {
    Version version = old.hasDigests() ? Version.DIGESTS : Version.COUNTED;
    return new UpdateOptions(
        old.threshold(), false, old.newSince(), SEGMENT_RECORDS, false, true, version);
  }

  /** For voters that cannot read digests yet. What was born after any of the nights is new. */
  public UpdateOptions withoutDigests(Result... nights) {
    // Generations start again after a result was lost.
    int generation =
        Arrays.stream(nights)
            .mapToInt(it -> it.segments().manifest().generation())
            .reduce(newSince, Math::min);
    return new UpdateOptions(
        threshold, fromNothing, generation, segmentRecords, compacts, amends, Version.WEIGHED);
  }

  public UpdateOptions withSegmentsOf(int records) {
    return new UpdateOptions(threshold, fromNothing, newSince, records, compacts, amends, version);
  }

  public UpdateOptions withoutCompaction() {
    return new UpdateOptions(
        threshold, fromNothing, newSince, segmentRecords, false, amends, version);
  }

  boolean weighsHeap() {
    return version != Version.COUNTED;
  }

  boolean hasDigests() {
    return version == Version.DIGESTS;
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
        .number(2L * List.of(Version.values()).indexOf(version) + (amends ? 1 : 0));
  }

  static UpdateOptions read(ByteReader in) {
    Threshold threshold = Threshold.parse(in.text());
    boolean fromNothing = in.flag();
    int newSince = in.smallNumber();
    int segmentRecords = in.smallNumber();
    boolean compacts = in.flag();
    int bits = in.below(2 * Version.values().length);
    return new UpdateOptions(
        threshold,
        fromNothing,
        newSince,
        segmentRecords,
        compacts,
        bits % 2 == 1,
        Version.values()[bits / 2]);
  }
}
