package nearjoin.cluster.coordinator;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunStateMachine;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Protocol;
import nearjoin.join.HubContext;
import nearjoin.join.OpenRuns;

/** A node's roster and run log, as a hub sees them between runs. */
public record LoggedHubContext(
    boolean isHub, Supplier<Roster> roster, Supplier<Optional<RunLog>> log) implements HubContext {

  @Override
  public List<String> voters() {
    return roster.get().voters();
  }

  @Override
  public Logged read(boolean confirmed) throws InterruptedException {
    RunLog own =
        log.get()
            .orElseThrow(
                () -> new NearjoinException(ErrorCode.NOT_READY, "It is not serving as a voter."));
    return confirmed ? own.readConfirmed(LoggedHubContext::in) : own.read(LoggedHubContext::in);
  }

  private static Logged in(LogState state) {
    RunStateMachine runs = state.requireRestored().runs();
    boolean idle =
        runs.unfinished().isEmpty()
            && state.roster().clusterVersion() >= Release.FOURTH_VERSION
            && runs.joinState().checkpoint(Protocol.SIGNATURES).isPresent();
    return new Logged(
        runs.newest(1).stream().mapToLong(RunReport::run).sum(),
        runs.latestComplete()
            .filter(_ -> idle)
            .map(run -> new Idle(run.settings(), poolIn(state), runs.joinState().allKept())));
  }

  private static OpenRuns.Pool poolIn(LogState state) {
    return Members.of(state.roster(), state.roster().offices()).poolIn(state);
  }
}
