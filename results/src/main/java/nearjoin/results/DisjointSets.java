package nearjoin.results;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Union-find over the numbers below a size. A set's root is its smallest number. */
public final class DisjointSets {
  private final int[] parents;

  public DisjointSets(int size) {
    parents = IntStream.range(0, size).toArray();
  }

  public int parent(int number) {
    return parents[number];
  }

  public int root(int number) {
    while (parents[number] != number) {
      parents[number] = parents[parents[number]];
      number = parents[number];
    }
    return number;
  }

  public void join(int a, int b) {
    int rootA = root(a);
    int rootB = root(b);
    parents[Math.max(rootA, rootB)] = Math.min(rootA, rootB);
  }

  /** Each number's root. The array is this object's own, so a later join would change it. */
  public int[] roots() {
    // A parent is smaller than its child, and so has its root already.
    Arrays.setAll(parents, number -> parents[parents[number]]);
    return parents;
  }
}
