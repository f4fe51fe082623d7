package nearjoin.join.postings.filters;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Filters arrays of numbers. There are millions of short ones, for which a stream costs too much.
 */
public final class Handles {
  private static final int WORTH_SPLITTING = 4096;

  private Handles() {}

  public static int[] range(int from, int to) {
    int[] range = new int[to - from];
    for (int i = 0; i < range.length; i++) {
      range[i] = from + i;
    }
    return range;
  }

  public static int[] where(int[] handles, IntPredicate wanted) {
    int[] found = new int[handles.length];
    int count = 0;
    for (int handle : handles) {
      if (wanted.test(handle)) {
        found[count++] = handle;
      }
    }
    return count == handles.length ? found : Arrays.copyOf(found, count);
  }

  /** Like {@link #where}, on all cores if there are many. */
  public static int[] whereCostly(int[] handles, IntPredicate wanted) {
    if (handles.length <= WORTH_SPLITTING) {
      return where(handles, wanted);
    }
    return IntStream.range(0, Math.ceilDiv(handles.length, WORTH_SPLITTING))
        .parallel()
        .mapToObj(part -> where(part(handles, part * WORTH_SPLITTING), wanted))
        .reduce(new int[0], Handles::union);
  }

  /** Of two ascending arrays that have nothing in common. */
  static int[] union(int[] a, int[] b) {
    int[] union = new int[a.length + b.length];
    for (int inA = 0, inB = 0; inA + inB < union.length; ) {
      boolean fromA = inB == b.length || (inA < a.length && a[inA] < b[inB]);
      union[inA + inB] = fromA ? a[inA++] : b[inB++];
    }
    return union;
  }

  private static int[] part(int[] handles, int from) {
    return Arrays.copyOfRange(handles, from, Math.min(handles.length, from + WORTH_SPLITTING));
  }
}
