package nearjoin.join.signatures.cell.search;

/** Splits a group by a rank that its entries carry in 16 of their bits, and clears those bits. */
final class FieldSort {
  interface Visitor {
    void visit(int rank, Group group);
  }

  private final Rows rows;
  private final int shift;
  private int lowest = Character.MAX_VALUE;
  private int highest;
  private int[] starts = {};

  private FieldSort(Rows rows, int shift) {
    this.rows = rows;
    this.shift = shift;
    for (int i = 0; i < rows.count(); i++) {
      lowest = Math.min(lowest, field(rows.entry(i)));
      highest = Math.max(highest, field(rows.entry(i)));
    }
  }

  /** Visits the ranks that both sides have. */
  static void split(Workspace workspace, Group group, int shift, Visitor visitor) {
    FieldSort left = new FieldSort(group.left(), shift);
    FieldSort right = group.self() ? left : new FieldSort(group.right(), shift);
    Rows a = left.sort(workspace);
    Rows b = group.self() ? a : right.sort(workspace);
    int[] shared = new int[Math.min(a.count(), left.starts.length)];
    int count = 0;
    int highest = Math.min(left.highest, right.highest);
    for (int rank = Math.max(left.lowest, right.lowest); rank <= highest; rank++) {
      if (left.has(rank) && right.has(rank)) {
        shared[count++] = rank;
      }
    }
    workspace.workers.forEach(
        count,
        i -> visitor.visit(shared[i], group.with(left.of(a, shared[i]), right.of(b, shared[i]))));
    workspace.longs.giveBack(a.entries());
    if (!group.self()) {
      workspace.longs.giveBack(b.entries());
    }
  }

  private Rows sort(Workspace workspace) {
    starts = new int[highest - lowest + 3];
    for (int i = 0; i < rows.count(); i++) {
      starts[field(rows.entry(i)) - lowest + 2]++;
    }
    Buckets.accumulate(starts);
    long[] sorted = workspace.longs.borrow(rows.count());
    for (int i = 0; i < rows.count(); i++) {
      long entry = rows.entry(i);
      sorted[starts[field(entry) - lowest + 1]++] = entry & ~(0xffffL << shift);
    }
    return rows.withEntries(sorted, 0, rows.count());
  }

  private boolean has(int rank) {
    return starts[rank - lowest] < starts[rank - lowest + 1];
  }

  private Rows of(Rows sorted, int rank) {
    return sorted.slice(starts[rank - lowest], starts[rank - lowest + 1]);
  }

  private int field(long entry) {
    return (char) (entry >>> shift);
  }
}
