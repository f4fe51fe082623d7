package nearjoin.cluster.coordinator;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * Where the run under way stands, as the leader sees it. It is not logged.
 *
 * @param owners the nodes that hold a shard
 * @param awaited the offices that hold the run up
 */
public record Progress(
    @JsonProperty("run") long run,
    @JsonProperty("phase") String phase,
    @JsonProperty("owners") List<String> owners,
    @JsonProperty("awaited") List<Awaited> awaited) {

  /** An office that the run waits for. */
  public record Awaited(
      @JsonProperty("office") String office,
      @JsonProperty("reason") String reason,
      @JsonProperty("sinceMillis") long sinceMillis) {}
}
