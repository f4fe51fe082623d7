package nearjoin.client.ingest.json;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.regex.Pattern;
import nearjoin.common.json.Json;

/**
 * Tells a page of a service's answer that has an id of its own. It has the form of a deed with its
 * parties, so only the name of its list shows what it is.
 */
final class Page {
  private static final String LIST = "(?i:results?|records|rows|items|data|hits|docs)";
  private static final Pattern NAME = Pattern.compile(LIST);
  private static final Pattern IN_TEXT = Pattern.compile("\"" + LIST + "\"\\s*+:\\s*+\\[\\s*+\\{");

  private Page() {}

  /** False for malformed text, which the record's parser will report. */
  static boolean mayBe(String object) {
    if (object.indexOf('[') < 0 || !IN_TEXT.matcher(object).find()) {
      return false;
    }
    try {
      return holdsRows(Json.MAPPER.readTree(object));
    } catch (JsonProcessingException e) {
      return false;
    }
  }

  /** The list may lie within wrappers of such names, but not within a record's other fields. */
  private static boolean holdsRows(JsonNode object) {
    return object
        .propertyStream()
        .filter(member -> NAME.matcher(member.getKey()).matches())
        .anyMatch(member -> member.getValue().path(0).isObject() || holdsRows(member.getValue()));
  }
}
