package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * Parts a group's rows into bands of like size, since short and long signatures are best searched
 * in different ways, and only neighbouring bands have pairs.
 */
final class SizeBands {

  /** A band reaches this far to either side of its median. */
  private static final double WIDTH = 1.8;

  private record Extent(int leastSize, int mostSize, int longest) {
    Extent and(Extent other) {
      return new Extent(
          Math.min(leastSize, other.leastSize),
          Math.max(mostSize, other.mostSize),
          Math.max(longest, other.longest));
    }
  }

  private final Workspace workspace;

  SizeBands(Workspace workspace) {
    this.workspace = workspace;
  }

  void visit(Group group) {
    visit(group, group.pairs() > workspace.tuning.scanPairs());
  }

  private void visit(Group group, boolean mayCut) {
    if (group.pairs() == 0) {
      return;
    }
    Extent left = extent(group.left());
    Extent right = group.self() ? left : extent(group.right());
    Extent all = left.and(right);
    int median =
        (group.left().count() >= group.right().count() ? group.left() : group.right()).medianSize();
    int low = (int) (median / WIDTH);
    int high = (int) Math.ceil(median * WIDTH);
    if (mayCut && all.leastSize < low) {
      cut(group, low);
    } else if (mayCut && all.mostSize > high) {
      cut(group, high + 1);
    } else {
      Rows a = group.left().withLeastSize(left.leastSize);
      Rows b = group.right().withLeastSize(right.leastSize);
      new GroupJoin(workspace, all.longest, true).visit(group.with(a, b));
    }
  }

  private void cut(Group group, int size) {
    Rows.Test isBelow = (data, at) -> Row.size(data, at) < size;
    Rows.Split left = group.left().split(isBelow, workspace.workers);
    Rows.Split right = group.self() ? left : group.right().split(isBelow, workspace.workers);
    visit(group.with(left.with(), right.with()));
    visit(group.with(left.without(), right.without()));
    visitBorder(left.with(), right.without());
    if (!group.self()) {
      visitBorder(right.with(), left.without());
    }
  }

  private void visitBorder(Rows small, Rows large) {
    if (small.count() == 0 || large.count() == 0) {
      return;
    }
    int least = workspace.bounds.smallestPartner(extent(large).leastSize);
    int most = workspace.bounds.largestPartner(extent(small).mostSize, 0);
    Rows below = small.split((data, at) -> Row.size(data, at) >= least, workspace.workers).with();
    Rows above = large.split((data, at) -> Row.size(data, at) <= most, workspace.workers).with();
    visit(Group.between(below, above), false);
  }

  private Extent extent(Rows rows) {
    Extent[] parts = new Extent[Math.ceilDiv(rows.count(), Rows.TASK_ROWS)];
    workspace.workers.forEach(parts.length, task -> parts[task] = extent(rows, task));
    return Arrays.stream(parts).reduce(Extent::and).orElseThrow();
  }

  private static Extent extent(Rows rows, int task) {
    int least = Integer.MAX_VALUE;
    int most = 0;
    int longest = 0;
    int from = task * Rows.TASK_ROWS;
    for (int i = from; i < Math.min(rows.count(), from + Rows.TASK_ROWS); i++) {
      int size = Row.size(rows.data(), rows.address(i));
      least = Math.min(least, size);
      most = Math.max(most, size);
      longest = Math.max(longest, Row.length(rows.data(), rows.address(i)));
    }
    return new Extent(least, most, longest);
  }
}
