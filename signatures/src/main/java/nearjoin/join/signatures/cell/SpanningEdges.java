package nearjoin.join.signatures.cell;

import com.carrotsearch.hppc.LongArrayList;
import java.util.concurrent.atomic.AtomicIntegerArray;
import nearjoin.join.signatures.cell.search.PairSink;

/**
 * Keeps only the pairs that connect two components: a union-find that many threads share. A row's
 * label is its component, so the search stops comparing rows as soon as they are connected.
 */
final class SpanningEdges implements PairSink {
  /** Each row's parent plus one, so that a root holds zero. A parent is a lower row. */
  private final AtomicIntegerArray parents;

  private final LongArrayList edges = new LongArrayList();

  SpanningEdges(int rows) {
    parents = new AtomicIntegerArray(rows);
  }

  @Override
  public int label(int row) {
    int at = row;
    for (int parent; (parent = parents.get(at) - 1) >= 0; at = parent) {
      int grandparent = parents.get(parent);
      if (grandparent != 0) {
        parents.setOpaque(at, grandparent);
      }
    }
    return at;
  }

  @Override
  public void accept(int row, int other) {
    if (connect(row, other)) {
      synchronized (edges) {
        edges.add(RowPairs.of(row, other));
      }
    }
  }

  /** Whether the rows were apart. */
  boolean connect(int row, int other) {
    while (true) {
      int a = label(row);
      int b = label(other);
      if (a == b) {
        return false;
      } else if (parents.compareAndSet(Math.max(a, b), 0, Math.min(a, b) + 1)) {
        return true;
      }
    }
  }

  /** As {@link RowPairs}. */
  long[] edges() {
    return edges.toArray();
  }
}
