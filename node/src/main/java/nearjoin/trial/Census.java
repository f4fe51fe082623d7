package nearjoin.trial;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import nearjoin.audit.OfficeCalls;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.plan.OwnerCapacity;
import nearjoin.records.store.Position;

/**
 * The offices that take part in a trial.
 *
 * @param owners those that may own a cell, the best first
 * @param absent the others, each with the reason
 */
record Census(
    NavigableMap<String, CensusAnswer> offices,
    List<OwnerCapacity> owners,
    Map<String, String> absent) {

  /** In a large registry some office is always away, so a trial goes on without it. */
  static Census take(TrialSpec spec, OfficeCalls calls) throws InterruptedException {
    RollCall roll =
        RollCall.of(
            Stream.concat(spec.offices().stream(), spec.owners().stream()).distinct().toList(),
            calls);
    Map<String, String> absent = new TreeMap<>(roll.absent());
    absent.keySet().retainAll(spec.offices());
    List<OwnerCapacity> owners =
        spec.owners().stream()
            .map(office -> roll.present().get(office))
            .filter(Objects::nonNull)
            .sorted(OwnerCapacity.BEST_FIRST)
            .toList();
    if (owners.isEmpty()) {
      throw new NearjoinException(ErrorCode.UNREACHABLE, "No node that may own a cell answers.");
    }

    NavigableMap<String, CensusAnswer> offices = new TreeMap<>();
    calls
        .askEachIntact(
            spec.offices().stream().filter(it -> !absent.containsKey(it)).toList(),
            CensusRequest.ROUTE,
            to -> new CensusRequest(spec.settings().at(to).byRule()).encode(),
            absent)
        .forEach((office, answer) -> offices.put(office, CensusAnswer.decode(answer)));
    return new Census(offices, owners, absent);
  }

  Size size() {
    return new Size(total(Position::records), offices.size());
  }

  long total(ToLongFunction<Position> part) {
    return offices.values().stream().map(CensusAnswer::position).mapToLong(part).sum();
  }

  Position position(String office) {
    return Objects.requireNonNull(offices.get(office)).position();
  }

  /** Leaves out the offices that have no such record. */
  NavigableMap<String, Long> coveredBy(int rule) {
    NavigableMap<String, Long> covered = new TreeMap<>();
    offices.forEach((office, answer) -> covered.put(office, answer.covered().get(rule)));
    covered.values().removeIf(records -> records == 0);
    return covered;
  }
}
