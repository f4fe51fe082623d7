package nearjoin.join.signatures.cell.search;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Searches a group in whichever way a sample of its pairs suggests. Every way is exact. */
final class GroupJoin {
  /** Bounds the depth of the stack. */
  private static final int MOST_COMMON_RANKS = 100;

  private static final double SPLIT_ROW_NANOS = 200;

  private static final double KEYED_ROW_NANOS = 1500;

  /** A few rows can meet very many without keys, in a {@link KeylessScheme}. */
  private static final double KEYLESS_ROW_NANOS = 300;

  /** A row meets so many sooner than it is split off by each of a passage's ranks. */
  private static final int SCANNED_ROWS = 20_000;

  private final Workspace workspace;
  private final Workers workers;
  private final Tuning tuning;

  private final TiledScan tiles;

  /** No row of this search is longer. */
  private final int longest;

  /** False for the groups that a {@link KeyJoin} has left. */
  private final boolean mayUseKeys;

  GroupJoin(Workspace workspace, int longest, boolean mayUseKeys) {
    this.mayUseKeys = mayUseKeys;
    this.workspace = workspace;
    this.longest = longest;
    workers = workspace.workers;
    tuning = workspace.tuning;

    tiles = new TiledScan(workspace, this::visit);
  }

  void visit(Group group) {
    visit(group, true);
  }

  private void visit(Group group, boolean maySeed) {
    if (group.pairs() == 0) {
      return;
    } else if (group.pairs() <= tuning.scanPairs()) {
      tiles.run(group, longest);
      return;
    }
    GroupSample sample = new GroupSample(workspace, group);
    if (tiles.dropsSharedMark(group, sample)) {
      return;
    }
    if (maySeed && sample.isDense() && tiles.seeds(group, longest)) {
      visit(group, false);
    } else if (!splits(group, sample)) {
      tiles.run(group, sample.rows.longest());
    }
  }

  private boolean splits(Group group, GroupSample sample) {
    if (group.exhausted()
        || group.common().count() >= MOST_COMMON_RANKS
        || longest >= Row.MOST_PASSED) {
      return false;
    }
    CostEstimate costs = sample.costs;
    double byNextRank = costs.byNextRank(sample.rows);
    PartPlan plan = group.common().count() == 0 ? PartPlan.best(workspace, group, sample) : null;
    boolean byParts = plan != null && plan.nanos() < Math.min(costs.scan() / 2, byNextRank);
    boolean descends = tuning.eager() || byParts || byNextRank < costs.scan();
    int shared = sample.sharedRank();
    double rowNanos = group.rows() < KeyJoin.LARGE_ROWS ? KEYED_ROW_NANOS : KEYLESS_ROW_NANOS;
    boolean isDear = descends || costs.scan() > rowNanos * group.rows();
    if (isDear && group.common().equals(CommonRanks.NONE) && tuning.localRanks() > 0) {
      descendByLocals(group, sample.rows.stepEntries(1));
    } else if (isDear && KeyJoin.mayRepay(workspace, costs.scan()) && triesKeys(group, sample)) {
      return true;
    } else if (plan != null && (byParts || tuning.eager())) {
      plan.run(workspace, group, this::visit);
    } else if (shared != GroupSample.NONE
        && (tuning.eager() || repaysSplit(group, sample, byNextRank))) {
      splitOnRank(group, shared);
    } else if (descends) {
      ExhaustedPairs.search(workspace, group, this::visit);
      double entries = sample.rows.stepEntries(1);
      new NextRankKeys(workspace, group, entries, NextRankKeys.ALL_RANKS).run(this::visit);
    } else {
      return false;
    }
    return true;
  }

  /** Returns false, having done nothing, if neither passages nor keys suit the group. */
  private boolean triesKeys(Group group, GroupSample sample) {
    int shared = sample.sharedRank();
    if (shared != GroupSample.NONE && group.common().rulesOut(shared)) {
      return false;
    }
    Passages passages = new Passages(workspace, group);
    if (!passages.isEmpty()) {
      for (Group part : passages.split()) {
        // Without their passage, look-alikes are strangers.
        boolean disregardsMore = !part.common().equals(group.common());
        new GroupJoin(workspace, longest, mayUseKeys || disregardsMore).visit(part);
      }
      return true;
    }
    Optional<KeyJoin> keys = mayUseKeys ? KeyJoin.of(workspace, group) : Optional.empty();
    if (keys.isPresent()) {
      joinByKeys(group, keys.get());
    } else if (!group.common().disregarded().isEmpty() && isThin(group)) {
      tiles.run(group, sample.rows.longest());
    } else {
      return false;
    }
    return true;
  }

  /** Such as the few rows that say too little for keys, with all others. */
  private static boolean isThin(Group group) {
    long fewer = Math.min(group.left().count(), group.right().count());
    return fewer < Math.max(SCANNED_ROWS, group.rows() / 8);
  }

  private void joinByKeys(Group group, KeyJoin keys) {
    Group.Split taken = group.split(keys::takes, workers);
    keys.run(taken.both()).forEach(new GroupJoin(workspace, longest, false)::visit);
    taken.rest().forEach(this::visit);
  }

  /**
   * Ranks that always come together are split off at little cost. Those that most rows have, but
   * each in other rows, break the group into ever more pieces, so only a dear scan justifies that.
   */
  private static boolean repaysSplit(Group group, GroupSample sample, double byNextRank) {
    double scan = sample.costs.scan();
    if (group.common().rulesOut(sample.sharedRank())) {
      return scan > SPLIT_ROW_NANOS * group.rows();
    }
    double pieces = Math.pow(1 + sample.partlySharedRanks(), 2.5);
    return scan > SPLIT_ROW_NANOS * group.rows() * pieces && byNextRank > scan / 3;
  }

  /**
   * Few pairs share a local rank. For the others each local rank uses up a skip, provided that a
   * common rank follows it.
   */
  private void descendByLocals(Group group, double entries) {
    Group.Split sure =
        group.split(
            (data, at) ->
                workspace.bounds.sharesAtLeast(1, Row.size(data, at), Row.length(data, at), 0),
            workers);
    new NextRankKeys(workspace, sure.both(), entries / 2, tuning.localRanks()).run(this::visit);
    visit(sure.both().knowing(CommonRanks.noLocals(tuning.localRanks())));
    sure.rest().forEach(rest -> visit(rest.knowing(CommonRanks.UNSURE)));
  }

  /**
   * A rank that most rows have, such as a word of a shared passage, tells nothing about them. For
   * the pairs that share it, it becomes known, and so is neither a key nor counted in a scan.
   */
  private void splitOnRank(Group group, int rank) {
    CommonRanks common = group.common();
    Group.Split split = group.split(common.hasAnother(rank), workers);
    List<Group> groups = new ArrayList<>(split.rest());
    if (!common.rulesOut(rank)) {
      groups.addFirst(split.both().knowing(common.and(rank)));
    }
    groups.forEach(this::visit);
  }
}
