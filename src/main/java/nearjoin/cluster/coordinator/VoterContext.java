package nearjoin.cluster.coordinator;

import java.time.InstantSource;
import java.util.List;
import nearjoin.cluster.log.RunLog;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;

/**
 * What a voter works with.
 *
 * @param clock for schedules, deadlines and reports only
 */
public record VoterContext(
    Transport transport, RunLog log, TrafficMeter meter, Timing timing, InstantSource clock) {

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
