package nearjoin.join.shared;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongLongHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Union-find over arbitrary longs, such as the names of records, which are too sparse for the array
 * of {@code results.DisjointSets}. A component is named by its least element.
 */
public final class Components {
  private final LongLongHashMap parents = new LongLongHashMap();

  public void join(long a, long b) {
    long rootA = root(a);
    long rootB = root(b);
    parents.put(rootA, Math.min(rootA, rootB));
    parents.put(rootB, Math.min(rootA, rootB));
  }

  public long root(long element) {
    long parent = parents.getOrDefault(element, element);
    while (parent != element) {
      long grandparent = parents.get(parent);
      parents.put(element, grandparent);
      element = grandparent;
      parent = parents.get(element);
    }
    return element;
  }

  /** Every component of the elements ever joined, each ascending. */
  public List<long[]> list() {
    long[] elements = parents.keys().toArray();
    Arrays.sort(elements);
    Map<Long, LongArrayList> byRoot = new TreeMap<>();
    for (long element : elements) {
      byRoot.computeIfAbsent(root(element), _ -> new LongArrayList()).add(element);
    }
    return byRoot.values().stream().map(LongArrayList::toArray).toList();
  }
}
