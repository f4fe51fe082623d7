package nearjoin.join.signatures.cell.search;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A descent by {@link PartKeys}, for the rows that are sure to share enough ranks. Records of like
 * size may skip fewer ranks and so share more, which makes it worth leaving out a few small ones.
 *
 * @param leastSize smaller rows are left out
 */
record PartPlan(Parts parts, int leastSize, double entries, double nanos) {
  /** The shares of the rows that a plan may leave out, as too small and again as too unsure. */
  private static final double[] LEFT_OUT = {0, 0.005, 0.025};

  /** Null if the signatures are too short. */
  static @Nullable PartPlan best(Workspace workspace, Group group, GroupSample sample) {
    int leastOfAll = Math.min(group.left().leastSize(), group.right().leastSize());
    List<PartPlan> plans = new ArrayList<>();
    PartPlan plain = of(sample, 2, leastOfAll, 0, 0);
    for (double share : LEFT_OUT) {
      // Those left out are taken to meet all rows by the plainest plan.
      double entryNanos = plain.entries * sample.rows.entryNanos();
      double rest = share == 0 ? 0 : entryNanos + 4 * share * (plain.nanos - entryNanos);
      int leastSize = share == 0 ? leastOfAll : sample.rows.leastSize(share);
      plans.add(of(sample, 2, leastSize, share, rest));
      plans.add(of(sample, 3, leastSize, share, rest));
    }
    plans.removeIf(plan -> plan.parts.count() < 2);
    plans.sort(Comparator.comparingDouble(PartPlan::nanos));
    // Tests should see every kind.
    int choice = workspace.tuning.eager() ? (int) (group.rows() % Math.max(1, plans.size())) : 0;
    return plans.isEmpty() ? null : plans.get(choice);
  }

  private static PartPlan of(
      GroupSample sample, int keyRanks, int leastSize, double leftOut, double restNanos) {
    Parts parts = Parts.forCommonRanks(sample.rows.fewestCommon(leastSize, leftOut), keyRanks);
    double entries = sample.rows.partEntries(parts, leastSize);
    double nanos = sample.costs.byParts(parts) + entries * sample.rows.entryNanos() + restNanos;
    return new PartPlan(parts, leastSize, entries, nanos);
  }

  void run(Workspace workspace, Group group, Consumer<Group> visit) {
    Rows.Test sharesEnough =
        (data, at) ->
            Row.size(data, at) >= leastSize
                && Row.length(data, at) - workspace.bounds.mostSkips(Row.size(data, at), leastSize)
                    > parts.spare();
    Group.Split split = group.split(sharesEnough, workspace.workers);
    Group sure = split.both();
    sure = sure.with(sure.left().withLeastSize(leastSize), sure.right().withLeastSize(leastSize));
    new PartKeys(workspace, sure, entries, parts).run(visit);
    split.rest().forEach(visit);
  }
}
