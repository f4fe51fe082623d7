package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;

/** A verdict in a table. */
final class VerdictCell {
  private VerdictCell() {}

  /** Takes a cluster or pair as the API has it. */
  static String of(JsonNode judged) {
    if (judged.has("conflict")) {
      return "conflict";
    }
    return judged
        .path("verdict")
        .path("finding")
        .asText(
            judged.path("pending").asBoolean() ? "pending" : judged.path("all_pairs").asText("-"));
  }
}
