package nearjoin.cluster.coordinator;

import java.util.List;

/**
 * Where the run under way stands, as the leader sees it. It is not logged.
 *
 * @param owners the nodes that hold a shard
 * @param awaited the offices that hold the run up
 */
public record Progress(long run, String phase, List<String> owners, List<Awaited> awaited) {

  /** An office that the run waits for. */
  public record Awaited(String office, String reason, long sinceMillis) {}
}
