package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.cluster.log.RunReport.State;
import nearjoin.records.store.Position;

/**
 * The interim result, and a report that stands for it.
 *
 * @param report of its run, with the cutoff as of which it has each office
 */
public record InterimReport(
    @JsonProperty("facts") InterimResult facts, @JsonProperty("report") RunReport report) {

  /**
   * Empty if the result's run has ended, or if it rests on a run that has failed and so lost its
   * cutoffs. The leader then offers another result.
   */
  static Optional<InterimReport> of(InterimResult facts, Set<String> offices, RunTable runs) {
    RunReport report = runs.report(facts.run());
    boolean outdated =
        facts.behind().values().stream()
            .flatMap(run -> runs.find(run).stream())
            .anyMatch(run -> run.state() == State.FAILED);
    if (report.state() != State.RUNNING || outdated) {
      return Optional.empty();
    }
    SortedMap<String, Position> cutoffs = new TreeMap<>();
    for (String office : offices) {
      runs.find(facts.behind().getOrDefault(office, facts.run()))
          .map(run -> run.cutoffs().get(office))
          .ifPresent(cutoff -> cutoffs.put(office, cutoff));
    }
    return Optional.of(new InterimReport(facts, report.asOf(cutoffs)));
  }
}
