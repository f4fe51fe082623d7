package nearjoin.client.ingest.json;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import nearjoin.common.json.Json;

/** Tells an object that may hold a table's rows, as a page of a service's answer does. */
final class NestedTable {
  private NestedTable() {}

  /** False for malformed text, which the record's parser will report. */
  static boolean mayBeIn(String object) {
    if (object.indexOf('[') < 0 && object.indexOf('{', 1) < 0) {
      return false;
    }
    try {
      JsonNode whole = Json.MAPPER.readTree(object);
      boolean oneColumn =
          whole.size() == 1 && whole.valueStream().allMatch(it -> it.isArray() && it.size() > 1);
      return oneColumn || mayBeIn(whole);
    } catch (JsonProcessingException e) {
      return false;
    }
  }

  /** Lists of lists without text are coordinates. */
  private static boolean mayBeIn(JsonNode value) {
    if (value.isArray()) {
      return value.valueStream().anyMatch(it -> it.isObject() || (it.isArray() && hasText(it)));
    }
    List<JsonNode> parts = value.valueStream().filter(JsonNode::isContainerNode).toList();
    boolean byKeyOrColumn = parts.size() == value.size() || hasListsOfOneLength(value);
    return (parts.size() > 1 && byKeyOrColumn && parts.stream().anyMatch(NestedTable::hasText))
        || parts.stream().anyMatch(NestedTable::mayBeIn);
  }

  /** Two lists of two are too often a pair of names beside a point. */
  private static boolean hasListsOfOneLength(JsonNode object) {
    List<Integer> lengths =
        object
            .valueStream()
            .filter(it -> it.isArray() && it.size() > 2)
            .map(JsonNode::size)
            .toList();
    return lengths.stream().distinct().count() < lengths.size();
  }

  private static boolean hasText(JsonNode value) {
    return value.isTextual() || value.valueStream().anyMatch(NestedTable::hasText);
  }
}
