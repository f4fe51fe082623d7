package nearjoin.server.api.results;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import nearjoin.server.api.http.Request;

/**
 * Generated clients send null, or an empty list or map, for a field that was not set. So those mean
 * the same as no field, and a body names what it clears under {@link #RESET}.
 */
final class Unset {
  static final String RESET = "reset";

  private Unset() {}

  /** A copy without such fields, and without such fields of its rules. */
  static ObjectNode dropFrom(ObjectNode body) {
    ObjectNode set = body.deepCopy().removeIf(Unset::is);
    for (JsonNode rule : set.path("rules")) {
      if (rule instanceof ObjectNode fields) {
        fields.removeIf(Unset::is);
      }
    }
    return set;
  }

  /** Takes a body from {@link #dropFrom}. */
  static List<String> resetsIn(ObjectNode body, List<String> allowed) {
    JsonNode list = body.path(RESET);
    List<String> names = list.valueStream().map(JsonNode::asText).toList();
    if (!(list.isMissingNode() || list.isArray()) || !allowed.containsAll(names)) {
      throw Request.badInput("'reset' is a list of some of %s; found %s.".formatted(allowed, list));
    }
    for (String name : names) {
      if (body.has(name)) {
        throw Request.badInput("Give '" + name + "' a value or reset it, but not both.");
      }
    }
    return names;
  }

  private static boolean is(JsonNode value) {
    return value.isNull() || (value.isContainerNode() && value.isEmpty());
  }
}
