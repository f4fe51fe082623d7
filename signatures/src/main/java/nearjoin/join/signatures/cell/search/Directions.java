package nearjoin.join.signatures.cell.search;

import java.util.List;
import nearjoin.join.signatures.cell.search.KeyChoice.Choice;
import nearjoin.join.signatures.cell.search.SizePairs.Partners;

/**
 * Chooses which row of each pair probes in a {@link KeyJoin}. Any choice is exact.
 *
 * <p>The smaller row has fewer skips, and so fewer keys and a sharper filter. But a pair that is
 * <em>turned</em> round needs the other side held too. A probe has most of its keys for its few
 * <em>far</em> smaller partners, so it may pay to turn only those.
 *
 * @param pairs with the left side probing
 * @param seed varies the choice in tests
 */
record Directions(
    Workspace workspace, SizePairs pairs, PackedRows left, PackedRows right, long seed) {
  /** The symbols up to which a pair may count as far. */
  private static final int LEAST_FAR_COMMON = 4;

  private static final int MOST_FAR_COMMON = 9;

  /** A shorter search does not repay weighing each of those. */
  private static final double FAR_NANOS = 2e9;

  /** Schemes that together have all the pairs. */
  List<KeyScheme> choose() {
    Choice best = pick(pairs, left, right);
    if (pairs.partners != Partners.ALL) {
      return best.schemes();
    } else if (workspace.tuning.eager()) {
      // Tests should see every kind.
      int kind = (int) (seed % 11);
      return (kind < 3 ? turningAll() : kind < 8 ? turningFar(2 * kind - 4) : best).schemes();
    }
    if (best.nanos() >= KeyChoice.LONG_NANOS) {
      best = best.or(turningAll());
    }
    for (int common = LEAST_FAR_COMMON;
        common <= MOST_FAR_COMMON && best.nanos() > FAR_NANOS;
        common++) {
      best = best.or(turningFar(common));
    }
    return best.schemes();
  }

  private Choice turningAll() {
    return pick(pairs.upward(workspace.bounds), left, right)
        .and(pick(pairs.downward(workspace.bounds), right, left));
  }

  private Choice turningFar(int common) {
    return pick(pairs.withoutFar(common), left, right)
        .and(pick(pairs.downward(workspace.bounds).sharingAtMost(common), right, left));
  }

  private Choice pick(SizePairs some, PackedRows probes, PackedRows held) {
    KeyChoice choice = new KeyChoice(some, probes, held);
    return workspace.tuning.eager() ? choice.any(seed) : choice.best();
  }
}
