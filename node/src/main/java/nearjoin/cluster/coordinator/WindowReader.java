package nearjoin.cluster.coordinator;

import java.time.Duration;
import java.util.List;
import nearjoin.cluster.log.Attempt;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunStateMachine;
import nearjoin.join.OpenRuns;
import org.jspecify.annotations.Nullable;

/** Reads one attempt's open runs. */
final class WindowReader {
  private final Attempt attempt;
  private @Nullable Members members;

  WindowReader(Attempt attempt) {
    this.attempt = attempt;
  }

  /** Throws if the attempt has been superseded. */
  synchronized OpenRuns.Window read(LogState state) {
    RunStateMachine runs = state.runs();
    runs.requireCurrent(attempt);
    Roster roster = state.roster();
    if (members == null || !members.roster().equals(roster)) {
      members = Members.of(roster, runs.offices(attempt));
    }
    List<RunReport> open = runs.running();
    RunReport newest = open.getLast();
    return new OpenRuns.Window(
        attempt.run(),
        runs.latestComplete().map(RunReport::run).orElse(0L),
        newest.settings(),
        members.offices(),
        members.poolIn(state),
        runs.isScheduled(newest.run())
            ? Duration.ofSeconds(state.settings().deadlineSeconds())
            : Duration.ofMillis(newest.deadlineAtMillis() - newest.requestedAtMillis()),
        open.stream()
            .map(run -> new OpenRuns.Run(run.run(), runs.isScheduled(run.run()), run.cutoffs()))
            .toList(),
        roster.clusterVersion(),
        state.settings().planFor());
  }
}
