package nearjoin.results.segment;

import java.util.function.IntUnaryOperator;

/**
 * The numbers below a count, sorted by a small key and then ascending: a counting sort.
 *
 * @param starts where each key's items begin, and then their count
 */
public record Buckets(int[] starts, int[] items) {
  public static Buckets of(int count, int keys, IntUnaryOperator keyOf) {
    int[] starts = new int[keys + 1];
    for (int item = 0; item < count; item++) {
      starts[keyOf.applyAsInt(item) + 1]++;
    }
    for (int key = 0; key < keys; key++) {
      starts[key + 1] += starts[key];
    }
    int[] next = starts.clone();
    int[] items = new int[count];
    for (int item = 0; item < count; item++) {
      items[next[keyOf.applyAsInt(item)]++] = item;
    }
    return new Buckets(starts, items);
  }
}
