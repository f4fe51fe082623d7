package nearjoin.join.signatures.leader;

import java.util.Collection;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.CopyOrders;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Sites;
import nearjoin.records.store.Position;

/**
 * Keeps standbys from taking a run past a tenth of the data. A usual cell's copy takes about 3%.
 * One that takes more, as with short records, is finished in the runs that follow.
 */
final class CopyLimits {
  private static final double MOST_SHARE = 0.045;

  /** The head of a sliced cell has little to copy, and its loss would cost a whole resend. */
  private static final double LEAST_SHARE = 0.01;

  /** With less data than this, an office's fixed bytes rule, and the tenth is not promised. */
  private static final long LEAST_OFFICE_BYTES = 1 << 20;

  private final Plan plan;
  private final long run;
  private final double dataBytes;
  private final double shareLeft;

  /** A night goes by the base's size, so that the limits do not change with each cutoff. */
  CopyLimits(Layout layout, OpenRuns.Window window, Baseline base) {
    plan = layout.plan();
    run = window.newestBegun();
    Collection<Position> cutoffs =
        base.run() == 0
            ? window.runs().getFirst().cutoffs().values()
            : base.cutoffs().values().stream().map(OpenRuns.BaseCutoff::position).toList();
    double all = cutoffs.stream().mapToDouble(Position::dataBytes).sum();
    double own = all / window.settings().byRule().size();
    shareLeft = base.run() == 0 ? Sites.shareLeft(plan, own / Math.max(1, layout.covered())) : 1;
    // A night moves little itself, and what is left of a copy is less than the first run moved.
    double budget = base.run() == 0 ? own : all;
    dataBytes =
        all <= (double) LEAST_OFFICE_BYTES * cutoffs.size() ? Double.POSITIVE_INFINITY : budget;
  }

  /** For each of the cell's copies, which divide what the run leaves. */
  CopyOrders.Limit of(int cell, int copies) {
    double bytes = dataBytes * Math.clamp(shareLeft / Math.max(1, copies), LEAST_SHARE, MOST_SHARE);
    // Records of a kind that the plan's sample lacked may all go to a cell that it took for tiny.
    double share = Math.max(plan.share(cell) / plan.copiesOfARecord(), 0.25 / plan.cells());
    return new CopyOrders.Limit(
        run, Double.isInfinite(bytes) ? Long.MAX_VALUE : (long) (bytes * share));
  }
}
