package nearjoin.cluster.coordinator;

import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RosterDelta;
import nearjoin.cluster.log.RosterHistory;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;

/**
 * What a voter works with.
 *
 * @param clock for schedules, deadlines and reports only
 */
public record VoterContext(
    Transport transport,
    RunLog log,
    TrafficMeter meter,
    Timing timing,
    InstantSource clock,
    RosterHistory rosters) {

  public VoterContext(
      Transport transport, RunLog log, TrafficMeter meter, Timing timing, InstantSource clock) {
    this(transport, log, meter, timing, clock, new RosterHistory());
  }

  /** Only its recent changes, if those are all that the member lacks. */
  public Call.Nothing sendRoster(String member, Roster roster, Duration patience)
      throws InterruptedException {
    Optional<RosterDelta> delta = rosters.recent(member, roster);
    return delta.isPresent() && takes(member, delta.get(), patience)
        ? Call.Nothing.NOTHING
        : OfficeCalls.ROSTER.ask(transport, member, roster.shownTo(member), patience);
  }

  private boolean takes(String member, RosterDelta delta, Duration patience)
      throws InterruptedException {
    try {
      return OfficeCalls.ROSTER_DELTA.ask(transport, member, delta, patience);
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.NOT_READY) {
        throw e;
      }
      // It may have gone back to a release without deltas, which only the roster can tell it.
      return false;
    }
  }

  public String self() {
    return transport.self();
  }

  int clusterVersion() {
    return log.read(state -> state.roster().clusterVersion());
  }

  public List<String> voters() {
    return log.read(state -> state.roster().voters());
  }
}
