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
import java.util.stream.Collectors;
import nearjoin.common.concurrent.Parallel;
import nearjoin.records.store.Position;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.server.node.Control;
import nearjoin.server.node.office.RecordsAtCutoff;
import nearjoin.server.review.ReadListener;

/**
 * Gives the pairs that a trial or a suggestion names the text of their records. It is fetched for
 * each answer and never kept, so an erased record cannot show again.
 */
final class PairTexts {
  private static final List<String> SIDES = List.of("_a", "_b");

  private record Side(ObjectNode pair, String suffix, MatchSettings rule) {
    String office() {
      return pair.path("office" + suffix).asText();
    }

    String id() {
      return pair.path("id" + suffix).asText();
    }
  }

  private final List<Side> sides = new ArrayList<>();

  /** These pairs are to show the fields that the rule reads. */
  void want(JsonNode pairs, MatchSettings rule) {
    pairs.forEach(pair -> SIDES.forEach(it -> sides.add(new Side((ObjectNode) pair, it, rule))));
  }

  /** Adds {@code fields_a} and {@code fields_b} to each, which are null if the home is away. */
  void fill(Map<String, Position> positions, Control control, ReadListener trail)
      throws InterruptedException {
    Map<String, List<String>> ids =
        sides.stream()
            .collect(
                Collectors.groupingBy(
                    Side::office, TreeMap::new, Collectors.mapping(Side::id, Collectors.toList())));
    Map<String, List<Version>> held =
        Parallel.askEach(
                ids.keySet(),
                office ->
                    control.fetchRecords(
                        office,
                        new RecordsAtCutoff(
                            Objects.requireNonNull(ids.get(office)),
                            Objects.requireNonNull(positions.get(office)),
                            null)))
            .answers();
    ids.keySet().retainAll(held.keySet());
    if (!ids.isEmpty()) {
      trail.reading(ids);
    }
    for (Side side : sides) {
      Optional<Version> record =
          held.getOrDefault(side.office(), List.of()).stream()
              .filter(it -> it.id().equals(side.id()))
              .findAny();
      side.pair()
          .putPOJO(
              "fields" + side.suffix(),
              record.map(it -> texts(it, side.rule().at(side.office()))).orElse(null));
    }
  }

  private static Map<String, String> texts(Version record, MatchSettings rule) {
    Map<String, String> texts = new LinkedHashMap<>();
    Fields.valuesByField(record.fields())
        .forEach((name, values) -> texts.put(name, String.join(" ", values)));
    texts.keySet().removeIf(name -> !rule.readsField(name));
    return texts;
  }
}
