package nearjoin.join;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import nearjoin.records.tokens.MatchSettings;

/** What a hub needs to know to look after its cells' copies between runs. */
public interface HubContext {
  boolean isHub();

  List<String> voters();

  /**
   * By this node's run log. Throws {@code NOT_READY} unless it is a voter that has one.
   *
   * @param confirmed whether a quorum must vouch that the log is current
   */
  Logged read(boolean confirmed) throws InterruptedException;

  /**
   * What a voter knows.
   *
   * @param idle empty while a run is open, since the leader then sees to the hubs. Also empty if no
   *     run has left cells, or a member may be of a release before cluster version 4
   */
  record Logged(long newestRun, Optional<Idle> idle) {}

  /**
   * The cluster between runs.
   *
   * @param kept all of {@link OpenRuns#kept}
   */
  record Idle(MatchSettings settings, OpenRuns.Pool pool, Map<String, byte[]> kept) {}
}
