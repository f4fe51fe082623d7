package nearjoin.results.coding;

import static nearjoin.common.codec.MixingCoder.magnitude;

import java.util.Arrays;
import java.util.function.IntConsumer;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.MixingCoder;

/**
 * Record versions, numbered by office and then by sequence number.
 *
 * @param starts each office's first number, and the count of all at the end. No office is empty
 * @param sequences rising within each office
 */
@SuppressWarnings("ArrayRecordComponent")
public record Versions(int[] starts, long[] sequences) {
  public int size() {
    return sequences.length;
  }

  public int offices() {
    return starts.length - 1;
  }

  public int officeOf(int version) {
    int found = Arrays.binarySearch(starts, version);
    return found >= 0 ? found : ~found - 1;
  }

  /** The office's first version with this sequence number or a later one, or its end. */
  int firstFrom(int office, long sequence) {
    int found = Arrays.binarySearch(sequences, starts[office], starts[office + 1], sequence);
    return found >= 0 ? found : ~found;
  }

  public void write(MixingCoder out) {
    out.field(Fields.COUNT).count(offices());
    for (int office = 0; office < offices(); office++) {
      out.field(Fields.COUNT).count(starts[office + 1] - starts[office] - 1);
    }
    codeSequences(out);
  }

  public static Versions read(MixingCoder in) {
    return read(in, _ -> {});
  }

  /** Tells {@code admit} how many there are, before it takes the heap for them. */
  public static Versions read(MixingCoder in, IntConsumer admit) {
    int[] starts = new int[in.field(Fields.COUNT).count(0) + 1];
    for (int office = 1; office < starts.length; office++) {
      starts[office] = starts[office - 1] + in.field(Fields.COUNT).count(0) + 1;
      if (starts[office] < 0) {
        throw ByteReader.malformed("too many versions");
      }
    }
    admit.accept(starts[starts.length - 1]);
    Versions versions = new Versions(starts, new long[starts[starts.length - 1]]);
    versions.codeSequences(in);
    return versions;
  }

  private void codeSequences(MixingCoder coder) {
    int lastGap = 0;
    int recentGaps = 0;
    for (int office = 0; office < offices(); office++) {
      long next = 0;
      for (int at = starts[office]; at < starts[office + 1]; at++) {
        coder.field(Fields.SEQUENCE_GAP).given(lastGap).given(recentGaps >> 3).given(office);
        long gap = coder.number(sequences[at] - next);
        sequences[at] = next + gap;
        next += gap + 1;
        if (next < 0) {
          throw ByteReader.malformed("a sequence number of more than 63 bits");
        }
        lastGap = magnitude(gap);
        recentGaps += 4 * lastGap - Math.ceilDiv(recentGaps, 8);
      }
    }
  }
}
