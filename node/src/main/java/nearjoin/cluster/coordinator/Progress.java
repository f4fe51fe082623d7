package nearjoin.cluster.coordinator;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * Where the run under way stands, as the leader sees it. It is not logged.
 *
 * @param detail who is at work, how far they are, and how long a run should take; may be empty
 * @param owners the nodes that hold a cell or a shard
 * @param awaited the offices that hold the run up
 */
public record Progress(
    @JsonProperty("run") long run,
    @JsonProperty("phase") String phase,
    @JsonProperty("detail") String detail,
    @JsonProperty("owners") List<String> owners,
    @JsonProperty("awaited") List<Awaited> awaited) {

  /** An office that the run waits for. */
  public record Awaited(
      @JsonProperty("office") String office,
      @JsonProperty("reason") String reason,
      @JsonProperty("sinceMillis") long sinceMillis) {}
}
