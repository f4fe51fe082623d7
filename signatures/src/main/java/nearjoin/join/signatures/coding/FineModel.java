package nearjoin.join.signatures.coding;

import nearjoin.common.codec.BitModel;
import nearjoin.join.signatures.plan.FineRanks;
import nearjoin.join.signatures.plan.Plan;

/**
 * Codes which fine rank of its group each token has. Crowded records share most of their tokens, so
 * each group remembers its latest few fine ranks, and those cost a fraction of a bit.
 */
final class FineModel {
  private static final int REMEMBERED = 4;
  private static final int LOCAL_REMEMBERED = 16;
  private static final int OUTCOME_STATES = 16;

  private final FineRanks fine;
  private final int localRanks;

  /** For each group, its latest fine ranks plus one, the latest first. */
  private final int[][] latestByGroup;

  /** For each group, whether each of its last few tokens was remembered. */
  private final byte[] outcomesByGroup;

  private final BitModel remembered = new BitModel(2 * 2 * 2 * OUTCOME_STATES * 4);

  FineModel(Plan plan) {
    fine = plan.fineRanks();
    localRanks = plan.order().localRanks();
    latestByGroup = new int[1 + plan.order().ranks() - localRanks][];
    outcomesByGroup = new byte[latestByGroup.length];
  }

  /**
   * Replaces the coarse {@code ranks} of a whole signature with fine ones.
   *
   * @param truth the fine ranks; a decoder passes any, as many
   */
  void code(Coder coder, char[] ranks, char[] truth, boolean follows) {
    for (int at = 0; at < ranks.length; at++) {
      int lowest = Math.max(fine.first(ranks[at]), at == 0 ? 0 : ranks[at - 1]);
      ranks[at] = (char) code(coder, ranks[at], lowest, truth[at], follows);
    }
  }

  private int code(Coder coder, int coarse, int lowest, int truth, boolean follows) {
    int group = Math.max(0, 1 + coarse - localRanks);
    if (latestByGroup[group] == null) {
      latestByGroup[group] = new int[group == 0 ? LOCAL_REMEMBERED : REMEMBERED];
    }
    int[] latest = latestByGroup[group];
    int context = (group == 0 ? 4 : 0) + (follows ? 2 : 0) + (lowest > fine.first(coarse) ? 1 : 0);
    context = context * OUTCOME_STATES + (outcomesByGroup[group] & (OUTCOME_STATES - 1));
    int found = -1;
    int place = 0;
    for (int asked = 0; place < latest.length && latest[place] != 0; place++) {
      int guess = latest[place] - 1;
      if (guess >= lowest
          && coder.bit(remembered, 4 * context + Math.min(3, asked++), guess == truth)) {
        found = guess;
        break;
      }
    }
    outcomesByGroup[group] =
        (byte)
            (outcomesByGroup[group] << 2 | (found < 0 ? 0 : place == 0 ? 3 : place == 1 ? 2 : 1));
    if (found < 0) {
      int end = fine.first(coarse) + (1 << fine.bits(coarse));
      found = lowest + coder.uniform(end - lowest, truth - lowest);
    }
    System.arraycopy(latest, 0, latest, 1, Math.min(place, latest.length - 1));
    latest[0] = found + 1;
    return found;
  }
}
