package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;

/**
 * What nodes sent each other for a run, TLS included and TCP/IP headers not.
 *
 * @param bytesMoved from the run's start to its publication; the sum of {@code byPhase}
 * @param failedRunsBytes sent during and after runs that failed since the base was published
 * @param otherBytes sent between the base's publication and the next run's start
 * @param estimatedNodes nodes that restarted, lost the lead or were down at the end. What they sent
 *     is taken from its receivers, so bytes between two of them are missing.
 * @param withinSitesBytes the part of {@code bytesMoved} that crossed no link. It is left out while
 *     it is 0, since earlier releases do not know it
 */
public record RunTraffic(
    @JsonProperty("bytesMoved") long bytesMoved,
    @JsonProperty("byPhase") Map<String, Long> byPhase,
    @JsonProperty("byNode") Map<String, Link> byNode,
    @JsonProperty("failedRunsBytes") long failedRunsBytes,
    @JsonProperty("otherBytes") long otherBytes,
    @JsonProperty("estimatedNodes") List<String> estimatedNodes,
    @JsonProperty("withinSitesBytes") @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        long withinSitesBytes) {

  /** The bytes that crossed one node's link. */
  public record Link(@JsonProperty("sent") long sent, @JsonProperty("received") long received) {}

  public long bytesBetweenSites() {
    return bytesMoved - withinSitesBytes;
  }

  RunTraffic brief() {
    return new RunTraffic(
        bytesMoved, byPhase, Map.of(), failedRunsBytes, otherBytes, List.of(), withinSitesBytes);
  }
}
