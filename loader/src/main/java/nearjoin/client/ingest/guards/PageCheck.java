package nearjoin.client.ingest.guards;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import nearjoin.common.json.Json;
import nearjoin.records.rows.IdRule;
import nearjoin.records.tokens.ValidRecord;

/**
 * Refuses a file that may hold a service's pages of records: each object has a list of objects with
 * ids, and no text of its own but for paging. A deed with its parties has some, or another deed
 * has.
 */
public final class PageCheck {
  private static final Pattern PAGING =
      Pattern.compile(
          "(?i).*(cursor|token|url|link).*|object|(?=.*(next|prev|page|self))"
              + "([^a-z]|next|previous|prev|pages?|self|first|last|current|total|per|has|info|uri|href|path|offset|start|marker|batch|key|id|number|size)++");

  private final IdRule ids;
  private boolean allArePages = true;
  private boolean hasList;
  private String longest = "";
  private int mostItems;

  public PageCheck(IdRule ids) {
    this.ids = ids;
  }

  public void add(ValidRecord record) {
    hasList = false;
    try {
      allArePages = allArePages && holdsOnlyLists(Json.MAPPER.readTree(record.fields())) && hasList;
    } catch (IOException beyondTheLimitsOfATree) {
      allArePages = false;
    }
  }

  public Optional<String> doubt() {
    return allArePages && mostItems > 1
        ? Optional.of(
            "The objects may be pages, with their records under '%s'. If so, save those one a line; if each object is one record, add --all-rows."
                .formatted(longest))
        : Optional.empty();
  }

  private boolean holdsOnlyLists(JsonNode object) {
    for (Map.Entry<String, JsonNode> member : object.properties()) {
      JsonNode value = member.getValue();
      if (value.isArray() && value.valueStream().allMatch(this::hasId)) {
        hasList = true;
        longest = value.size() > mostItems ? member.getKey() : longest;
        mostItems = Math.max(mostItems, value.size());
      } else if (!PAGING.matcher(member.getKey()).matches()
          && (value.isTextual() || value.isArray() || !holdsOnlyLists(value))) {
        return false;
      }
    }
    return true;
  }

  private boolean hasId(JsonNode item) {
    return item.has(ValidRecord.ID) || item.propertyStream().anyMatch(it -> ids.names(it.getKey()));
  }
}
