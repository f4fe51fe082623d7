package nearjoin.join.signatures.office;

import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.runtime.Blob;
import nearjoin.join.signatures.runtime.ManifestFolder;

/**
 * One file of {@link Aliases}, with what lets a reader pass over it.
 *
 * @param lastSequence the greatest in it
 * @param firstDeath the earliest run in which one of its versions died, or the greatest number
 */
record AliasChunk(
    int count, long lastSequence, long leastName, long greatestName, long firstDeath, Blob blob) {
  /** Takes aliases by ascending sequence numbers. A live one has died in run 0. */
  interface Sink {
    void add(long sequence, long name, long diedInRun);
  }

  static AliasChunk of(long[] sequences, long[] names, long[] diedInRuns, ManifestFolder files) {
    ByteWriter out = new ByteWriter().ascending(sequences);
    LongStream.concat(Arrays.stream(names), Arrays.stream(diedInRuns)).forEach(out::number);
    LongSummaryStatistics range = Arrays.stream(names).summaryStatistics();
    return new AliasChunk(
        sequences.length,
        sequences[sequences.length - 1],
        range.getMin(),
        range.getMax(),
        Arrays.stream(diedInRuns).filter(run -> run != 0).min().orElse(Long.MAX_VALUE),
        files.put(out.toBytes()));
  }

  /** Reads the three columns side by side, so that none becomes an array. */
  static void decode(byte[] encoded, Sink sink) {
    ByteReader gaps = new ByteReader(encoded);
    int count = gaps.count();
    ByteReader names = after(1L + count, encoded);
    ByteReader deaths = after(1 + 2L * count, encoded);
    long sequence = 0;
    for (int i = 0; i < count; i++) {
      sequence += gaps.number();
      sink.add(sequence, names.number(), deaths.number());
    }
  }

  void forEach(ManifestFolder files, Sink sink) {
    decode(files.get(blob), sink);
  }

  void write(ByteWriter out) {
    blob.write(
        out.number(count)
            .number(lastSequence)
            .number(leastName)
            .number(greatestName)
            .number(firstDeath));
  }

  static AliasChunk read(ByteReader in) {
    return new AliasChunk(
        in.smallNumber(), in.number(), in.number(), in.number(), in.number(), Blob.read(in));
  }

  private static ByteReader after(long numbers, byte[] encoded) {
    ByteReader in = new ByteReader(encoded);
    for (long skipped = 0; skipped < numbers; skipped++) {
      var _ = in.number();
    }
    return in;
  }
}
