package nearjoin.records.sources.legacy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * How release 0.4.0 noted a source's records: a set of sequence numbers, as the ascending bounds of
 * ranges. {@code [0, 5]} is 1 to 5.
 */
public final class SequenceRanges {
  public static final SequenceRanges NONE = new SequenceRanges(new long[0]);

  private final long[] bounds;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public SequenceRanges(long[] bounds) {
    boolean ascending = bounds.length % 2 == 0;
    for (int i = 1; i < bounds.length; i++) {
      ascending &= bounds[i - 1] < bounds[i];
    }
    if (!ascending) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "Ranges are pairs of ascending bounds.");
    }
    this.bounds = bounds.clone();
  }

  public boolean contains(long sequence) {
    return boundsBelow(sequence) % 2 == 1;
  }

  public long last() {
    return bounds.length == 0 ? 0 : bounds[bounds.length - 1];
  }

  @JsonValue
  public long[] bounds() {
    return bounds.clone();
  }

  private int boundsBelow(long sequence) {
    int found = Arrays.binarySearch(bounds, sequence);
    return found >= 0 ? found : -found - 1;
  }
}
