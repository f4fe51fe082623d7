package nearjoin.join.postings;

import static java.util.stream.Collectors.toSet;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import nearjoin.join.postings.messages.Generation;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.records.store.Position;
import org.jspecify.annotations.Nullable;

/**
 * How one pass does a run: as a night on the base run's state, or from nothing. It follows from the
 * run log alone, so every leader makes the same one.
 *
 * @param offices in order of name
 * @param night what it builds on; null for a pass from nothing
 * @param reason why it starts from nothing, if it does
 */
record PassPlan(
    Generation generation, List<OfficePlan> offices, @Nullable Night night, String reason) {
  /** The base run, and the age of its order. */
  record Night(RunInput.Base base, JoinCheckpoint checkpoint, OrderAge age) {}

  static PassPlan of(RunInput input, int epoch, Set<String> lostState) {
    RunInput.Base base = input.base();
    JoinCheckpoint checkpoint =
        base == null ? null : JoinCheckpoint.usable(base.checkpoint(), input.settings());
    if (base == null || checkpoint == null) {
      String reason =
          base == null ? "there is no earlier result" : "the match settings or rules changed";
      return fromNothing(input, epoch, Generation.NONE, reason);
    }
    List<OfficePlan> offices =
        input.cutoffs().entrySet().stream()
            .map(
                office -> {
                  String name = office.getKey();
                  Position before = lostState.contains(name) ? null : base.cutoffs().get(name);
                  return officePlan(name, office.getValue(), before);
                })
            .toList();
    if (offices.stream().allMatch(OfficePlan::isFresh)) {
      return fromNothing(input, epoch, Generation.NONE, "the last run's state is lost");
    }
    Night night = new Night(base, checkpoint, ageOf(checkpoint, base, offices));
    PassPlan plan =
        new PassPlan(
            Generation.of(input.run(), epoch, checkpoint.generation()), offices, night, "");
    if (base.cutoffs().equals(input.cutoffs())) {
      // Nobody will use the order tonight, however stale it is.
      return plan;
    }
    Optional<String> renewal = night.age().reasonToRenew(plan.records(), plan.newVersions());
    // Offices keep the base's files through a renewal, in case this run fails.
    return renewal.map(why -> fromNothing(input, epoch, checkpoint.generation(), why)).orElse(plan);
  }

  /** Uses none of the saved state. Offices keep it all the same, in case this run fails. */
  PassPlan anew(RunInput input, int epoch, String why) {
    return fromNothing(input, epoch, generation.base(), why);
  }

  /** The base run's offices that have retired or start afresh. */
  Set<String> droppedOffices() {
    Set<String> dropped = new HashSet<>(night == null ? Set.of() : night.base().cutoffs().keySet());
    offices.stream().filter(o -> !o.isFresh()).forEach(o -> dropped.remove(o.name()));
    return dropped;
  }

  long records() {
    return offices.stream().mapToLong(office -> office.cutoff().records()).sum();
  }

  /** At most this many: some of the writes since the base were deletions. */
  long newVersions() {
    return offices.stream()
        .mapToLong(o -> Math.min(o.cutoff().records(), o.cutoff().sequence() - o.baseSequence()))
        .sum();
  }

  private static OrderAge ageOf(
      JoinCheckpoint checkpoint, RunInput.Base base, List<OfficePlan> offices) {
    Set<String> continuing =
        offices.stream().filter(o -> !o.isFresh()).map(OfficePlan::name).collect(toSet());
    long kept = 0;
    long all = 0;
    for (Map.Entry<String, Position> office : base.cutoffs().entrySet()) {
      all += office.getValue().records();
      kept += continuing.contains(office.getKey()) ? office.getValue().records() : 0;
    }
    return checkpoint.age().keeping(kept, all);
  }

  private static PassPlan fromNothing(RunInput input, int epoch, long keep, String reason) {
    List<OfficePlan> offices =
        input.cutoffs().entrySet().stream()
            .map(office -> officePlan(office.getKey(), office.getValue(), null))
            .toList();
    return new PassPlan(Generation.of(input.run(), epoch, keep), offices, null, reason);
  }

  private static OfficePlan officePlan(String name, Position cutoff, @Nullable Position before) {
    return before != null && before.incarnation() == cutoff.incarnation()
        ? new OfficePlan(name, cutoff, false, before.sequence())
        : new OfficePlan(name, cutoff, true, 0);
  }
}
