package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.json.Json;

/**
 * What the webhook tells of a run. It can hold only numbers, and so never a record's text.
 *
 * @param id the same in every attempt, and in no other message, even after a restore
 */
public record WebhookMessage(
    @JsonProperty("id") String id,
    @JsonProperty("type") String type,
    @JsonProperty("run") long run,
    @JsonProperty("atMillis") long atMillis,
    @JsonProperty("counts") SortedMap<String, Long> counts) {

  static WebhookMessage of(long founding, RunReport ended) {
    RunReport.Published facts = ended.published();
    return facts == null
        ? of(founding, "failed", ended.run(), ended.finishedAtMillis(), Map.of())
        : of(
            founding,
            "complete",
            ended.run(),
            ended.finishedAtMillis(),
            Map.of(
                "pairs",
                facts.pairs(),
                "new_pairs",
                facts.newPairs(),
                "gone_pairs",
                facts.gonePairs()));
  }

  static WebhookMessage of(long founding, InterimResult interim) {
    return of(
        founding, "interim", interim.run(), interim.atMillis(), Map.of("pairs", interim.pairs()));
  }

  private static WebhookMessage of(
      long founding, String state, long run, long atMillis, Map<String, Long> counts) {
    String id = String.format(Locale.ROOT, "msg_%x_%d_%s_%x", founding, run, state, atMillis);
    return new WebhookMessage(id, "run." + state, run, atMillis, new TreeMap<>(counts));
  }

  public String body() {
    ObjectNode body =
        Json.object().put("type", type).put("timestamp", Instant.ofEpochMilli(atMillis).toString());
    ObjectNode data = body.putObject("data").put("run", run);
    counts.forEach(data::put);
    return body.toString();
  }
}
