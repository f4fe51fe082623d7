package nearjoin.verdicts.store;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.results.NumberColumn;

/**
 * Some pairs of a segment, in its own numbers. It never changes.
 *
 * @param sorted each pair in both directions: a record in the high half, and its partner in the low
 */
record PairSet(long[] sorted) {
  static final PairSet EMPTY = new PairSet(new long[0]);

  static long[] bothWays(int a, int b) {
    return new long[] {(long) a << Integer.SIZE | b, (long) b << Integer.SIZE | a};
  }

  static int recordOf(long pair) {
    return (int) (pair >>> Integer.SIZE);
  }

  PairSet changed(LongPredicate stays, LongArrayList added) {
    return new PairSet(
        LongStream.concat(Arrays.stream(sorted).filter(stays), Arrays.stream(added.toArray()))
            .sorted()
            .toArray());
  }

  /** Each once. */
  IntStream records() {
    return IntStream.range(0, sorted.length)
        .filter(at -> at == 0 || recordOf(sorted[at]) != recordOf(sorted[at - 1]))
        .map(at -> recordOf(sorted[at]));
  }

  Stream<int[]> pairs() {
    return Arrays.stream(sorted)
        .filter(it -> recordOf(it) < (int) it)
        .mapToObj(it -> new int[] {recordOf(it), (int) it});
  }

  int countOf(int record) {
    return firstFrom(record + 1) - firstFrom(record);
  }

  OptionalInt firstPartner(int record) {
    return countOf(record) == 0
        ? OptionalInt.empty()
        : OptionalInt.of((int) sorted[firstFrom(record)]);
  }

  IntStream partnersOf(int record) {
    return IntStream.range(firstFrom(record), firstFrom(record + 1)).map(at -> (int) sorted[at]);
  }

  boolean has(int a, int b) {
    return Arrays.binarySearch(sorted, (long) a << Integer.SIZE | b) >= 0;
  }

  private int firstFrom(int record) {
    return NumberColumn.firstAtLeast(record, sorted.length, at -> recordOf(sorted[at]));
  }
}
