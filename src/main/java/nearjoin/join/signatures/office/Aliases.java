package nearjoin.join.signatures.office;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * The versions that were written with their record's tokens unchanged. Each goes by the name of the
 * version that first had those tokens; any other version's name is its own sequence number.
 *
 * @param sequences ascending
 * @param diedInRuns 0 for a version that is alive at the last cut
 */
record Aliases(long[] sequences, long[] names, long[] diedInRuns) {
  static final Aliases NONE = new Aliases(new long[0], new long[0], new long[0]);

  boolean contains(long sequence) {
    return Arrays.binarySearch(sequences, sequence) >= 0;
  }

  long nameOf(long sequence) {
    int at = Arrays.binarySearch(sequences, sequence);
    return at < 0 ? sequence : names[at];
  }

  /** The sequence numbers, ascending, of all versions that go by the ascending names. */
  long[] versionsOf(long[] wanted) {
    LongStream rewrites =
        IntStream.range(0, names.length)
            .filter(i -> Arrays.binarySearch(wanted, names[i]) >= 0)
            .mapToLong(i -> sequences[i]);
    return LongStream.concat(Arrays.stream(wanted), rewrites).sorted().toArray();
  }

  /**
   * The newest version under each of the ascending names. It reads the encoded aliases in place,
   * since those of all rules would not fit the heap as arrays.
   */
  static long[] newestOf(long[] wanted, byte[] encoded) {
    ByteReader gaps = new ByteReader(encoded);
    ByteReader names = new ByteReader(encoded);
    int count = gaps.count();
    for (int skipped = 0; skipped <= count; skipped++) {
      var _ = names.number();
    }
    long[] newest = wanted.clone();
    long sequence = 0;
    for (int i = 0; i < count; i++) {
      sequence += gaps.number();
      int at = Arrays.binarySearch(wanted, names.number());
      if (at >= 0) {
        newest[at] = sequence;
      }
    }
    return newest;
  }

  /** After a cut at which the ascending {@code died} ended, and later versions took names over. */
  Aliases after(long run, long[] died, long[] moreSequences, long[] moreNames) {
    long[] ends = Arrays.copyOf(diedInRuns, sequences.length + moreSequences.length);
    for (int i = 0; i < sequences.length; i++) {
      ends[i] = Arrays.binarySearch(died, sequences[i]) >= 0 ? run : ends[i];
    }
    return new Aliases(concat(sequences, moreSequences), concat(names, moreNames), ends);
  }

  Aliases withoutDeadBy(long run) {
    int[] kept =
        IntStream.range(0, sequences.length)
            .filter(i -> diedInRuns[i] == 0 || diedInRuns[i] > run)
            .toArray();
    return new Aliases(pick(sequences, kept), pick(names, kept), pick(diedInRuns, kept));
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().ascending(sequences);
    LongStream.concat(Arrays.stream(names), Arrays.stream(diedInRuns)).forEach(out::number);
    return out.toBytes();
  }

  static Aliases decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long[] sequences = in.ascending();
    return new Aliases(
        sequences,
        LongStream.generate(in::number).limit(sequences.length).toArray(),
        LongStream.generate(in::number).limit(sequences.length).toArray());
  }

  private static long[] concat(long[] one, long[] other) {
    return LongStream.concat(Arrays.stream(one), Arrays.stream(other)).toArray();
  }

  private static long[] pick(long[] values, int[] places) {
    return Arrays.stream(places).mapToLong(i -> values[i]).toArray();
  }
}
