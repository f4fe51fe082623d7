package nearjoin.join.signatures.cell.search;

import java.util.function.Consumer;

/**
 * A way to sort a group's rows into smaller groups, such that each of its pairs is in one at least.
 * A row enters several. If their entries would not fit in memory, each pass makes some groups.
 */
abstract class Descent {
  final Workspace workspace;
  final Group group;
  private final int passes;

  Descent(Workspace workspace, Group group, double entries) {
    this.workspace = workspace;
    this.group = group;
    long room = roomBytes(workspace, group);
    passes = Math.clamp((long) (entries * Long.BYTES / room) + 1, 1, 256);
  }

  /** For a group's entries. Below the top, every thread may be at a group of its own. */
  static long roomBytes(Workspace workspace, Group group) {
    return workspace.tuning.memoryBytes() / (group.common().count() == 0 ? 3 : 32);
  }

  /** Writes the entries of this pass, for rows whose partners have at least the given size. */
  abstract void write(Rows rows, int leastPartnerSize, int pass, Buckets.Writer out);

  /** Makes groups of the entries that were written with one key. */
  abstract void visitBucket(int key, Group bucket, Consumer<Group> visit);

  boolean isMostOfTheWork() {
    return group.common().count() == 0;
  }

  final boolean isInPass(int rank, int pass) {
    return ((((rank * 0x6a09) & 0xffff) * passes) >>> 16) == pass;
  }

  final void run(Consumer<Group> visit) {
    for (int pass = 0; pass < passes; pass++) {
      try (Buckets left = sort(group.left(), group.right(), pass)) {
        if (group.self()) {
          visitAll(left, left, visit);
        } else {
          try (Buckets right = sort(group.right(), group.left(), pass)) {
            visitAll(left, right, visit);
          }
        }
      }
    }
  }

  private Buckets sort(Rows side, Rows other, int pass) {
    return new Buckets(side, (rows, out) -> write(rows, other.leastSize(), pass, out), workspace);
  }

  private void visitAll(Buckets left, Buckets right, Consumer<Group> visit) {
    int[] keys = left.keysSharedWith(right);
    workspace.workers.forEach(
        keys.length,
        i -> {
          int key = keys[i];
          Rows a = group.left().withEntries(left.collect(key), 0, left.count(key));
          Rows b =
              group.self() ? a : group.right().withEntries(right.collect(key), 0, right.count(key));
          visitBucket(key, group.with(a, b), visit);
          workspace.longs.giveBack(a.entries());
          if (!group.self()) {
            workspace.longs.giveBack(b.entries());
          }
          if (isMostOfTheWork()) {
            workspace.pairsDone.add((double) group.pairs() / passes / keys.length);
          }
        });
  }
}
