package nearjoin.join.signatures.cell.search;

/**
 * Searches a large group of strangers by keys of a few ranks. It copies the rows as {@link
 * PackedRows}, and sorts them by the keys of a {@link KeyScheme}. Under each key, the rows of one
 * side are <em>held</em> in matrices, and those of the other <em>probe</em> them. Holding costs
 * more, so in a night the old rows probe.
 */
final class KeyJoin {
  private static final int SAMPLE_ROWS = 64;

  /** Below this many times the other's rows, the side with the smaller records probes. */
  private static final int MANY_TIMES = 2;

  /** Rows of like size must share so many ranks, and a third of those that are packed. */
  private static final int USEFUL_COMMON = 5;

  /** Its tables take about this much of each thread, however few the rows. */
  private static final int LEAST_THREAD_BYTES = 1 << 20;

  /** Fewer are searched sooner than the tables for their sizes are made. */
  private static final long LEAST_PAIRS = 1L << 26;

  private final Workspace workspace;
  private final SizeBounds bounds;

  KeyJoin(Workspace workspace) {
    this.workspace = workspace;
    bounds = workspace.bounds;
  }

  /** Holds for the rows of a group that {@link #run} can take. */
  Rows.Test takes(Group group) {
    int known = group.common().count();
    int leastSize = Math.min(group.left().leastSize(), group.right().leastSize());
    return (data, at) -> {
      int size = Row.size(data, at);
      int length = Math.min(Row.length(data, at) - known, PackedRows.MOST_SYMBOLS);
      return size < SizeCensus.SIZES
          && bounds.sharesAtLeast(BlockScheme.KEY_LENGTH, size, length, leastSize);
    };
  }

  /** Whether most of the group's rows would have few keys and a sharp filter. */
  boolean suits(Group group) {
    return workspace.usesVectors()
        && (group.pairs() >= LEAST_PAIRS || workspace.tuning.eager())
        && (workspace.threadBytes() >= LEAST_THREAD_BYTES || workspace.tuning.eager())
        && suits(group, group.left())
        && suits(group, group.right());
  }

  private boolean suits(Group group, Rows rows) {
    Rows.Test takes = takes(group);
    Rows some = rows.spread(SAMPLE_ROWS);
    int suited = 0;
    for (int i = 0; i < SAMPLE_ROWS; i++) {
      int at = some.address(i);
      int size = Row.size(some.data(), at);
      int length =
          Math.min(Row.length(some.data(), at) - group.common().count(), PackedRows.MOST_SYMBOLS);
      int common = length - bounds.mostSkips(size, size);
      boolean isSharp = workspace.tuning.eager() || common >= Math.max(USEFUL_COMMON, length / 3);
      suited += isSharp && takes.holds(some.data(), at) ? 1 : 0;
    }
    return 2 * suited > SAMPLE_ROWS;
  }

  /**
   * It must take all the group's rows.
   *
   * @return the look-alikes, whose pairs it has left unsearched
   */
  Group run(Group group) {
    if (group.pairs() == 0) {
      return group;
    }
    Group turned = leftProbes(group) ? group : group.across(group.right(), group.left());
    Workers workers = workspace.workers;
    CommonRanks common = group.common();
    SizeCensus ofProbes = new SizeCensus(turned.left(), common, workers);
    SizeCensus ofHeld = group.self() ? ofProbes : new SizeCensus(turned.right(), common, workers);
    int stride = stride(ofProbes, ofHeld, group.self());
    SizePairs pairs =
        new SizePairs(ofProbes, ofHeld, group.self(), stride * Symbols.PER_LONG, bounds);
    try (PackedRows probes = new PackedRows(turned.left(), ofProbes, common, stride, workspace)) {
      if (group.self()) {
        return search(turned, pairs, probes, probes);
      }
      try (PackedRows held = new PackedRows(turned.right(), ofHeld, common, stride, workspace)) {
        return search(turned, pairs, probes, held);
      }
    }
  }

  private static boolean leftProbes(Group group) {
    long left = group.left().count();
    long right = group.right().count();
    return Math.max(left, right) >= MANY_TIMES * Math.min(left, right)
        ? left > right
        : group.left().leastSize() <= group.right().leastSize();
  }

  /** Narrow rows will do if every pair still shares a key, and nearly none has a blunter filter. */
  private int stride(SizeCensus probes, SizeCensus held, boolean self) {
    int kept = PackedRows.NARROW * Symbols.PER_LONG;
    SizePairs narrow = new SizePairs(probes, held, self, kept, bounds);
    double[] balance = {0};
    narrow.forEach(
        (size, partner, common) -> {
          int uncut =
              Math.min(
                  probes.leastLengths[size] - narrow.skips(size, partner),
                  held.leastLengths[partner] - narrow.skips(partner, size));
          boolean isBlunt = common < Math.min(uncut, KeyFilter.SHARP_COUNT);
          double weight =
              common < BlockScheme.KEY_LENGTH ? Double.NEGATIVE_INFINITY : isBlunt ? -10 : 1;
          balance[0] += weight * narrow.count(size, partner);
        });
    return balance[0] >= 0 ? PackedRows.NARROW : PackedRows.WIDE;
  }

  private Group search(Group group, SizePairs pairs, PackedRows probes, PackedRows held) {
    KeyChoice choice = new KeyChoice(pairs, probes, held);
    double progress = group.common().count() == 0 ? group.pairs() : 0;
    for (KeyScheme scheme : workspace.tuning.eager() ? choice.any(group.rows()) : choice.best()) {
      if (!scheme.pairs().isEmpty()) {
        new KeyPass(workspace, scheme, probes, held)
            .run(Descent.roomBytes(workspace, group), progress);
      }
      progress = 0;
    }
    return group.with(probes.deferred(), held.deferred());
  }
}
