package nearjoin.client.ingest.json;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import nearjoin.common.json.Json;
import nearjoin.records.rows.Columns;

/**
 * The names and paths in a file's first records, which tell a mistyped name from an empty field.
 */
final class SeenFields {
  private static final int MOST = 1_000;
  private static final int SHORTEST_WITH_A_SLIP = 5;

  private final Set<String> paths = new HashSet<>();
  private int records;

  void add(String json) {
    try {
      if (records < MOST) {
        records++;
        add("", Json.MAPPER.readTree(json));
      }
    } catch (JsonProcessingException reportedWhenParsed) {
      // Such a line shows no field.
    }
  }

  /**
   * Whether a field that no option names differs from this only in its separators, or by a letter.
   */
  boolean hasOneLike(String name, List<String> named) {
    return paths.stream()
        .filter(path -> path.length() <= 2 * name.length() && !Columns.isAmong(path, named))
        .anyMatch(path -> !Collections.disjoint(slipsOf(path), slipsOf(name)));
  }

  private void add(String parent, JsonNode value) {
    if (value.isArray()) {
      value.forEach(item -> add(parent, item));
    }
    value.forEachEntry(
        (name, member) -> {
          if (paths.size() < MOST) {
            paths.add(parent + name);
            // A feature's own fields are named without a path.
            add(name.matches("properties|attributes") ? parent : parent + name + ".", member);
          }
        });
  }

  private static Set<String> slipsOf(String name) {
    String plain = name.toLowerCase(Locale.ROOT).replaceAll("[-_ ]", "");
    Set<String> slips = new HashSet<>(Set.of(plain));
    for (int at = 0; plain.length() >= SHORTEST_WITH_A_SLIP && at < plain.length(); at++) {
      if (Character.isLetter(plain.charAt(at))) {
        slips.add(plain.substring(0, at) + plain.substring(at + 1));
      }
    }
    return slips;
  }
}
