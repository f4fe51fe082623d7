package nearjoin.cluster.log.ratis;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Set;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.Entry;
import nearjoin.net.transport.Route;

/** The routes of the run log's requests between voters. */
public final class RaftRoutes {
  static final String PHASE = "run-log";
  static final Route VOTE = new Route(1, PHASE);
  static final Route APPEND = new Route(2, PHASE);
  static final Route SNAPSHOT = new Route(3, PHASE);
  static final Route TAKE_OVER = new Route(4, PHASE);
  static final Call<Nothing, PeerLogStatus> STATUS =
      new Call<>(5, PHASE, Nothing.class, PeerLogStatus.class);
  static final Call<Entry, LogPosition> SUBMIT =
      new Call<>(6, PHASE, Entry.class, LogPosition.class);
  static final Route LULL = new Route(7, PHASE);
  static final Route VOTE_IF_KNOWN = new Route(8, PHASE);

  static final Call<Founders, Nothing> BEGIN =
      new Call<>(134, PHASE, Founders.class, Nothing.class);

  static final Call<Suspect, Probed> PROBE = new Call<>(138, PHASE, Suspect.class, Probed.class);
  static final Call<Suspect, Nothing> STAND = new Call<>(9, PHASE, Suspect.class, Nothing.class);

  /** Most voters are starting. The callee answers no client until a {@link Entry.NoteRestarts}. */
  static final Call<Integer, Nothing> WARN = new Call<>(22, PHASE, Integer.class, Nothing.class);

  /** A leader that may be dead. */
  record Suspect(@JsonProperty("leader") String leader, @JsonProperty("term") long term) {}

  /**
   * What a voter says once it has called a suspect.
   *
   * @param hasLeader whether the suspect answered as a leader, or a later term has begun
   */
  record Probed(
      @JsonProperty("hasLeader") boolean hasLeader,
      @JsonProperty("mayStand") boolean mayStand,
      @JsonProperty("last") LogPosition last) {}

  /** The voters of a log that is about to begin. */
  record Founders(@JsonProperty("voters") Set<String> voters) {}

  private RaftRoutes() {}

  public static boolean asksForVote(Route route) {
    return route.equals(VOTE) || route.equals(VOTE_IF_KNOWN);
  }
}
