package nearjoin.cluster.log.ratis;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * What a voter's disk holds, as it tells one that is starting.
 *
 * @param voters those of the newest configuration in its log
 * @param leads whether it has won its term, even if it has committed nothing yet
 * @param lostLog whether its log is empty because it set a damaged one aside
 * @param sidelined whether that configuration lacks it, or is just adding or removing it. Ratis
 *     does not let such a voter stand for election after a start
 */
record PeerLogStatus(
    @JsonProperty("term") long term,
    @JsonProperty("last") LogPosition last,
    @JsonProperty("voters") List<String> voters,
    @JsonProperty("leads") boolean leads,
    @JsonProperty("lostLog") boolean lostLog,
    @JsonProperty("sidelined") boolean sidelined) {

  /** Whether its disk shows no sign of an earlier log. */
  boolean looksNew() {
    return last.equals(LogPosition.NONE) && !lostLog;
  }
}
