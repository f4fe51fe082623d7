package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import nearjoin.common.json.Json;

/**
 * What an erasure makes of a kept run's facts.
 *
 * @param from the digest of its result before
 */
public record ResultReplacement(
    @JsonProperty("run") long run,
    @JsonProperty("from") String from,
    @JsonProperty("facts") RunReport.Published facts) {
  private static final int ENOUGH_BYTES = 512 << 10;

  /** One or more lists that each fit an entry. A run's facts have a line for every office. */
  public static List<List<ResultReplacement>> inParts(List<ResultReplacement> all) {
    List<List<ResultReplacement>> parts = new ArrayList<>(List.of(new ArrayList<>()));
    long bytes = 0;
    for (ResultReplacement replacement : all) {
      if (bytes >= ENOUGH_BYTES) {
        parts.add(new ArrayList<>());
        bytes = 0;
      }
      parts.getLast().add(replacement);
      bytes += Json.bytes(replacement).length;
    }
    return parts;
  }
}
