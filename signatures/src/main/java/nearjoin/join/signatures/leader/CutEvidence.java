package nearjoin.join.signatures.leader;

import java.util.Set;
import java.util.stream.Collectors;

/**
 * The probes that say that other nodes reach an office which its owner does not. An office's own
 * bad link fails some probes and passes others at random. So the same nodes must do better several
 * times in a row, and twice as often after each row that was broken.
 *
 * @param better those that have done better in every round of the present row
 */
record CutEvidence(Set<String> better, int rounds, int needed) {
  static final CutEvidence NONE = new CutEvidence(Set.of(), 0, 3);

  private static final int MOST_NEEDED = 24;

  /** Takes the nodes that did better than the owner in one more round. */
  CutEvidence and(Set<String> reachedBy) {
    Set<String> still =
        reachedBy.stream()
            .filter(it -> rounds == 0 || better.contains(it))
            .collect(Collectors.toSet());
    return still.isEmpty()
        ? new CutEvidence(still, 0, rounds == 0 ? needed : Math.min(2 * needed, MOST_NEEDED))
        : new CutEvidence(still, rounds + 1, needed);
  }

  /** Empty until the row is long enough. */
  Set<String> proven() {
    return rounds >= needed ? better : Set.of();
  }
}
