package nearjoin.join.postings;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.join.postings.messages.Generation;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.records.store.Position;

/**
 * What can be done while some offices have yet to give their cutoffs: the order can be agreed, and
 * the others can index their records. It decides no pair, so it is safe to break off at any point.
 *
 * @param input what the pass is planned from; at night, the absent offices count as unchanged
 */
record EarlyIndexing(RunInput input, Set<String> absent) {
  /** An order made without an office costs it bytes every night, so few may be left out of one. */
  private static final int PRESENT_FOR_EACH_ABSENT = 9;

  /** Empty where work done now would probably be wasted, or would cost bytes. */
  static Optional<EarlyIndexing> of(RunInput present, Set<String> absent) {
    if (absent.isEmpty() || present.owners().isEmpty()) {
      return Optional.empty();
    }
    RunInput assumed = withLastCutoffs(present, absent);
    PassPlan plan = PassPlan.of(assumed, 0, Set.of());
    PassPlan.Night night = plan.night();
    if (night != null) {
      boolean hasChanges = !night.base().cutoffs().equals(assumed.cutoffs());
      return Optional.of(new EarlyIndexing(assumed, absent)).filter(_ -> hasChanges);
    }
    // Whether a renewal pays depends on the absent offices too.
    boolean isRenewal = plan.generation().base() != Generation.NONE;
    boolean fewAreAbsent = absent.size() * PRESENT_FOR_EACH_ABSENT <= present.cutoffs().size();
    return Optional.of(new EarlyIndexing(present, absent)).filter(_ -> fewAreAbsent && !isRenewal);
  }

  List<OfficePlan> present(PassPlan plan) {
    return plan.offices().stream().filter(office -> !absent.contains(office.name())).toList();
  }

  private static RunInput withLastCutoffs(RunInput present, Set<String> absent) {
    RunInput.Base base = present.base();
    SortedMap<String, Position> cutoffs = new TreeMap<>();
    if (base != null) {
      cutoffs.putAll(base.cutoffs());
      cutoffs.keySet().retainAll(absent);
    }
    cutoffs.putAll(present.cutoffs());
    return new RunInput(
        present.run(),
        present.settings(),
        cutoffs,
        present.owners(),
        base,
        present.withDigests(),
        present.atFourthVersion(),
        present.atFifthVersion());
  }
}
