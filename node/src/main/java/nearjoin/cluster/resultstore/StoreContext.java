package nearjoin.cluster.resultstore;

import java.util.List;
import nearjoin.cluster.log.RunLog;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;

/** What a voter's stores work with. */
public record StoreContext(Transport transport, RunLog log, Timing timing) {
  public String self() {
    return transport.self();
  }

  public List<String> voters() {
    return log.read(state -> state.roster().voters());
  }
}
