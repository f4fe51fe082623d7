package nearjoin.server.api.results;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.json.Json;
import nearjoin.records.sources.InputReport;
import nearjoin.records.sources.UnreadColumn;

/** What the offices said about their records at a run's cutoff, as the API shows it. */
final class InputJson {
  private InputJson() {}

  static ObjectNode of(RunReport report) {
    ObjectNode json = Json.object();
    report
        .inputs()
        .forEach(
            (office, input) -> {
              if (!input.sources().isEmpty()) {
                json.withObjectProperty("sources").set(office, times(input.sources()));
              }
              if (!input.unread().isEmpty()) {
                json.withObjectProperty("unread").set(office, of(input.unread()));
              }
              if (input.withoutTokens() > 0) {
                json.withObjectProperty("records_without_tokens")
                    .put(office, input.withoutTokens());
              }
            });
    List<String> unknown =
        report.settings().namedFields().stream()
            .filter(field -> noOfficeHas(field, report))
            .toList();
    return unknown.isEmpty() ? json : json.putPOJO("fields_in_no_record", unknown);
  }

  static ArrayNode of(List<UnreadColumn> columns) {
    ArrayNode json = Json.MAPPER.createArrayNode();
    for (UnreadColumn it : columns) {
      ObjectNode column = Json.MAPPER.valueToTree(it.name());
      column.set("cause", Json.MAPPER.valueToTree(it.cause()));
      json.add(column.put("records", it.records()).put("message", it.inWords()));
    }
    return json;
  }

  private static ObjectNode times(Map<String, Long> millisBySource) {
    ObjectNode json = Json.object();
    millisBySource.forEach((source, at) -> json.put(source, Instant.ofEpochMilli(at).toString()));
    return json;
  }

  private static boolean noOfficeHas(String field, RunReport report) {
    return report.published() != null
        && !report.cutoffs().isEmpty()
        && report.inputs().keySet().containsAll(report.cutoffs().keySet())
        && report.inputs().values().stream()
            .map(InputReport::missingFields)
            .allMatch(missing -> missing.contains(field));
  }
}
