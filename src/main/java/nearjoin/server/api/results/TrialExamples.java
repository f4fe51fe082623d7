package nearjoin.server.api.results;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.json.Json;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.server.node.Control;
import nearjoin.server.node.office.RecordsAtCutoff;
import nearjoin.server.review.ReadListener;
import nearjoin.trial.TrialReport;
import org.jspecify.annotations.Nullable;

/**
 * Gives a trial's examples the text of their records. It is fetched for each answer and never kept,
 * so an erased record cannot show again.
 */
final class TrialExamples {
  private TrialExamples() {}

  /**
   * Adds {@code fields_a} and {@code fields_b}: those that count or must agree, or null if the home
   * is away.
   */
  static ObjectNode addedTo(TrialReport report, Control control, ReadListener trail)
      throws InterruptedException {
    Map<String, List<String>> ids = new TreeMap<>();
    for (TrialReport.RuleReport rule : report.rules()) {
      for (TrialReport.Example it : rule.examples()) {
        ids.computeIfAbsent(it.officeA(), _ -> new ArrayList<>()).add(it.idA());
        ids.computeIfAbsent(it.officeB(), _ -> new ArrayList<>()).add(it.idB());
      }
    }
    Map<String, List<Version>> held =
        Parallel.askEach(
                ids.keySet(),
                office ->
                    control.fetchRecords(
                        office,
                        new RecordsAtCutoff(
                            Objects.requireNonNull(ids.get(office)),
                            Objects.requireNonNull(report.positions().get(office)),
                            null)))
            .answers();
    ids.keySet().retainAll(held.keySet());
    if (!ids.isEmpty()) {
      trail.reading(ids);
    }
    ObjectNode json = Json.MAPPER.valueToTree(report);
    for (int at = 0; at < report.rules().size(); at++) {
      MatchSettings rule = report.settings().byRule().get(at);
      for (JsonNode example : json.path("rules").path(at).path("examples")) {
        for (String side : List.of("_a", "_b")) {
          String office = example.path("office" + side).asText();
          List<Version> ofOffice = held.getOrDefault(office, List.of());
          ((ObjectNode) example)
              .putPOJO(
                  "fields" + side,
                  counted(ofOffice, example.path("id" + side).asText(), rule.at(office)));
        }
      }
    }
    return json;
  }

  private static @Nullable Map<String, String> counted(
      List<Version> held, String id, MatchSettings rule) {
    Optional<Version> record = held.stream().filter(it -> it.id().equals(id)).findAny();
    if (record.isEmpty()) {
      return null;
    }
    Map<String, String> texts = new LinkedHashMap<>();
    Fields.valuesByField(record.get().fields())
        .forEach((name, values) -> texts.put(name, String.join(" ", values)));
    texts.keySet().removeIf(name -> !rule.readsField(name));
    return texts;
  }
}
