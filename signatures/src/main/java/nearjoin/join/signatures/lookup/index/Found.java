package nearjoin.join.signatures.lookup.index;

import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * The ids of some rows in doubt, ascending.
 *
 * @param cut there were too many to hold
 */
public record Found(long[] ids, boolean cut) {
  public static final Found NONE = new Found(new long[0], false);

  public Found and(Found other) {
    return new Found(
        LongStream.concat(Arrays.stream(ids), Arrays.stream(other.ids)).sorted().toArray(),
        cut || other.cut);
  }

  public Found only(LongPredicate wanted) {
    return new Found(Arrays.stream(ids).filter(wanted).toArray(), cut);
  }
}
