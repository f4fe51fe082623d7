package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.RowsBySize.SIZES;

import java.util.function.IntUnaryOperator;

/**
 * Searches a large group of strangers by keys of two ranks. One row of each pair is the
 * <em>probe</em>, and has a few keys of which its partner must have one: see {@link KeyPattern}.
 * The other is <em>held</em> under every two of its ranks, which is over ten times the work. So in
 * a night the old rows probe, and only the new ones are held. Where the sides are alike in number,
 * the smaller record probes, since it may skip less.
 */
final class KeyJoin {
  private static final int SAMPLE_ROWS = 64;

  /** A side with so many times the other's rows probes for smaller partners too. */
  private static final int MANY_TIMES = 4;

  /** Rows of like size must share so many ranks, and a third of all they list. */
  private static final int USEFUL_COMMON = 5;

  /** Its tables by rank take about this much of each thread, however few the rows. */
  private static final int LEAST_THREAD_BYTES = 1 << 20;

  private final Workspace workspace;
  private final SizeBounds bounds;

  KeyJoin(Workspace workspace) {
    this.workspace = workspace;
    bounds = workspace.bounds;
  }

  /** Whether {@link #run} can take this row. */
  boolean takes(char[] data, int at) {
    int size = Row.size(data, at);
    int length = Row.length(data, at);
    return size < SIZES
        && length <= KeyPattern.MOST_LENGTH
        && bounds.fewestCommon(size, length) >= KeyPlan.KEY_RANKS;
  }

  /** Whether most of the group's rows would have few keys and a sharp filter. */
  boolean suits(Group group) {
    return workspace.usesVectors()
        && (workspace.threadBytes() >= LEAST_THREAD_BYTES || workspace.tuning.eager())
        && group.common().count() == 0
        && suits(group.left())
        && suits(group.right());
  }

  private boolean suits(Rows rows) {
    Rows some = rows.spread(SAMPLE_ROWS);
    int suited = 0;
    for (int i = 0; i < SAMPLE_ROWS; i++) {
      int at = some.address(i);
      int size = Row.size(some.data(), at);
      int length = Row.length(some.data(), at);
      int common = length - bounds.mostSkips(size, size);
      boolean isSharp = workspace.tuning.eager() || common >= Math.max(USEFUL_COMMON, length / 3);
      suited += isSharp && takes(some.data(), at) ? 1 : 0;
    }
    return 2 * suited > SAMPLE_ROWS;
  }

  /**
   * No rank of the group may be known, and it must take all its rows.
   *
   * @return the look-alikes, whose pairs it has left unsearched
   */
  Group run(Group group) {
    long difference = (long) group.left().count() - group.right().count();
    boolean isLopsided = Math.abs(difference) * (MANY_TIMES + 1) >= group.rows() * (MANY_TIMES - 1);
    boolean leftProbes =
        isLopsided ? difference >= 0 : group.left().leastSize() <= group.right().leastSize();
    Rows first = leftProbes ? group.left() : group.right();
    Rows second = leftProbes ? group.right() : group.left();
    CommonRanks common = group.common();
    RowSet ofFirst = new RowSet(first.data());
    try (RowsBySize firsts = new RowsBySize(first, common, workspace)) {
      if (group.self()) {
        KeyPlan plan = new KeyPlan(firsts, firsts, size -> size, bounds);
        new KeyPass(workspace, plan, common, ofFirst, ofFirst).run((double) group.pairs());
        return group.with(ofFirst.among(first, workspace.workers), first);
      }
      RowSet ofSecond = new RowSet(second.data());
      try (RowsBySize seconds = new RowsBySize(second, common, workspace)) {
        int[] least = leastPartners(firsts, isLopsided);
        KeyPlan plan = new KeyPlan(firsts, seconds, size -> least[size], bounds);
        new KeyPass(workspace, plan, common, ofFirst, ofSecond).run((double) group.pairs());
        // Blocks by size and a night leave little for the other direction, so it counts for
        // nothing.
        KeyPlan rest = new KeyPlan(seconds, firsts, firstAbove(least), bounds);
        new KeyPass(workspace, rest, common, ofSecond, ofFirst).run(0);
      }
      return group.across(
          ofFirst.among(first, workspace.workers), ofSecond.among(second, workspace.workers));
    }
  }

  /** For each size, the least that it probes for. They never fall. */
  private int[] leastPartners(RowsBySize probes, boolean isLopsided) {
    int[] least = new int[SIZES];
    for (int size = 1; size < SIZES; size++) {
      int partner = least[size - 1];
      int skips = probes.leastLengths[size] - ProbeFilter.MOST_COUNT;
      while (partner < size && !(isLopsided && size - bounds.overlap(size, partner) <= skips)) {
        partner++;
      }
      least[size] = partner;
    }
    return least;
  }

  /** For each size, the first that does not probe for it. */
  private static IntUnaryOperator firstAbove(int[] least) {
    return partner -> {
      int size = partner;
      while (size < SIZES && least[size] <= partner) {
        size++;
      }
      return size;
    };
  }
}
