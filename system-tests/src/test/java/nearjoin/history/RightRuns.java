package nearjoin.history;

import static nearjoin.history.Violation.Kind.STALE_READ;
import static nearjoin.history.Violation.Kind.UNPUBLISHED_READ;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What brute force says of each complete run, once a history's clients have stopped. */
final class RightRuns {
  /**
   * One complete run, before any erasure.
   *
   * @param askedAt the history's moment just before the run was asked for
   * @param records by name, as of the cutoffs
   */
  record Run(
      long number,
      long askedAt,
      Map<String, Edit> records,
      List<Pair> pairs,
      List<ModelRule> rules) {
    /** The records that still have a pair without the given ones. */
    Set<String> pairedWithout(Set<String> erased) {
      return pairs.stream()
          .filter(it -> !it.hasAnyOf(erased))
          .flatMap(it -> Stream.of(it.first(), it.second()))
          .collect(Collectors.toSet());
    }
  }

  final NavigableMap<Long, Run> complete = new TreeMap<>();
  final Set<Long> failed = new TreeSet<>();
  final Set<String> everErased;

  RightRuns(History history) {
    everErased = history.erased().perhaps();
    for (RunFacts run : history.outcomes) {
      if (run.complete()) {
        complete.put(run.run(), of(history, run));
      } else {
        failed.add(run.run());
      }
    }
  }

  /** The run that an answer names. Reports it if that is stale, or never became complete. */
  Optional<Run> named(long run, long newestSeenBefore, String what, List<Violation> violations) {
    if (run < newestSeenBefore) {
      violations.add(
          new Violation(STALE_READ, what + " came after run " + newestSeenBefore + " was seen"));
    }
    if (run != History.NO_RUN && !complete.containsKey(run)) {
      violations.add(new Violation(UNPUBLISHED_READ, what + " is of no complete run"));
    }
    return Optional.ofNullable(complete.get(run));
  }

  private static Run of(History history, RunFacts run) {
    Map<String, Map<String, Edit>> live = new HashMap<>();
    run.cutoffs().forEach((office, cutoff) -> live.put(office, history.live(office, cutoff)));
    Map<String, Edit> records = new HashMap<>();
    live.forEach((office, own) -> own.forEach((id, it) -> records.put(Pair.name(office, id), it)));
    List<Pair> pairs = BruteForce.pairs(live, history.requests.get(run.run()));
    return new Run(
        run.run(),
        history.askedAt.get(run.run()),
        records,
        pairs,
        history.requests.get(run.run()).rules());
  }
}
