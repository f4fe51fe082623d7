package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.records.store.BranchPosition;

/**
 * All the witnesses that may know of a write at one office which the run log does not cover.
 *
 * @param former those under earlier rosters, until the office has logged its position since
 * @param excused the members of those that an operator has retired, and before cluster version 4
 *     those replaced as voters. They are asked, but may be lost for good
 * @param kept what witnesses held before one of them left, or when a restored backup was made
 * @param rosterVersion that from which the current panel follows
 */
public record Panels(
    @JsonProperty("current") Panel current,
    @JsonProperty("former") List<Panel> former,
    @JsonProperty("excused") Set<String> excused,
    @JsonProperty("kept") List<BranchPosition> kept,
    @JsonProperty("rosterVersion") long rosterVersion) {

  /** Without an empty one. */
  public List<Panel> all() {
    return Stream.concat(Stream.of(current), former.stream())
        .filter(panel -> panel.needed() > 0)
        .toList();
  }

  public List<String> witnesses() {
    return all().stream().flatMap(panel -> panel.named().stream()).distinct().toList();
  }
}
