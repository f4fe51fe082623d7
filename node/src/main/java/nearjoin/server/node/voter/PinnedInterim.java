package nearjoin.server.node.voter;

import java.util.List;
import java.util.stream.Stream;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.InterimReport;
import nearjoin.cluster.log.InterimResult;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunStateMachine;
import nearjoin.results.query.Result;

/**
 * The interim result with its pairs. It is a type of its own, so that no code can take it for a
 * complete run.
 *
 * @param report of the run that it is for, with the cutoff as of which it has each office
 * @param nightBefore the run against which its pairs are new, or 0
 * @param rulesAfresh those under which no published run has scored the absent offices' pairs
 */
public record PinnedInterim(
    InterimResult facts,
    RunReport report,
    Result result,
    long nightBefore,
    List<AcceptedLoss> losses,
    List<String> rulesAfresh) {

  /**
   * False once anything may have withdrawn it: a publication, an erasure, a retirement or a loss. A
   * run that has failed keeps no trace of a later erasure, so it counts only while its result is
   * the newest.
   */
  public boolean isStillOfferedIn(LogState state) {
    RunStateMachine runs = state.runs();
    return Stream.concat(
                runs.running().stream(), runs.interim().stream().map(InterimReport::report))
            .anyMatch(it -> it.run() == facts.run())
        && report.cutoffs().entrySet().stream()
            .allMatch(
                it ->
                    state.roster().hasMember(it.getKey())
                        && state
                            .position(it.getKey())
                            .filter(now -> now.incarnation() != it.getValue().incarnation())
                            .isEmpty());
  }
}
