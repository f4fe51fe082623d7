package nearjoin.records.tokens;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.roles.ColumnMaps;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.DateOrder;
import org.jspecify.annotations.Nullable;

/**
 * Rules with the maps that they read through. People write it as an object such as {@code
 * {"columns": [{"offices": ["north"], "roles": {"name": ["first", "last"]}, "dates": "dmy"}],
 * "rules": [...]}}, or as the list of {@link RulesJson} alone.
 *
 * @param columns null if it brings none, so that the cluster's stay
 */
public record RuleBook(List<Rule> rules, @Nullable ColumnMaps columns) {
  public static final RuleBook NONE = new RuleBook(List.of(), null);

  /** With the rules, they must fit one request. */
  public static final int MAX_COLUMNS_BYTES = 192 << 10;

  public static RuleBook of(MatchSettings cluster) {
    return new RuleBook(cluster.rules(), cluster.columns());
  }

  /** Refuses anything but valid rules and maps, naming the one at fault. */
  public static RuleBook parse(JsonNode json) {
    if (!json.has("rules")) {
      return new RuleBook(RulesJson.parse(json), null);
    }
    RulesJson.requireKeys(json, List.of("columns", "rules"));
    return within(json);
  }

  /** Reads the two keys from an object that may have others. */
  public static RuleBook within(JsonNode json) {
    return new RuleBook(
        RulesJson.parse(json.path("rules")),
        json.hasNonNull("columns") ? parseColumns(json.get("columns")) : null);
  }

  /** Maps that no rule reads are dropped. */
  public MatchSettings appliedTo(MatchSettings cluster) {
    MatchSettings changed = cluster.withRules(rules);
    ColumnMaps maps = columns == null ? cluster.columns() : columns;
    if (changed.readsRoles() && maps == null) {
      throw MatchSettings.refusal(
          "A rule with 'roles' needs the offices' maps under 'columns'. 'nearjoin rules suggest' proposes them.");
    }
    return changed.withColumns(changed.readsRoles() ? maps : null);
  }

  /** A mistyped name would leave an office's records out of every run. */
  public void requireOfficesAmong(Collection<String> offices) {
    for (String office : columns == null ? List.<String>of() : columns.offices()) {
      if (!office.equals(ColumnMaps.OTHER_OFFICES) && !offices.contains(office)) {
        throw MatchSettings.refusal(
            "'columns' has a map for '" + office + "', which is no office of this cluster.");
      }
    }
  }

  /** Maps of which only the digest is known are left out. */
  public ObjectNode toJson() {
    ObjectNode json = Json.object();
    if (columns != null && columns.layouts() != null) {
      ArrayNode layouts = json.putArray("columns");
      for (ColumnMaps.Layout layout : columns.all()) {
        ObjectNode one =
            layouts.addObject().set("offices", Json.MAPPER.valueToTree(layout.offices()));
        one.setAll(Json.MAPPER.<ObjectNode>valueToTree(layout.map()).removeNulls());
      }
    }
    return json.set("rules", RulesJson.of(rules));
  }

  private static ColumnMaps parseColumns(JsonNode list) {
    if (!list.isArray() || list.isEmpty()) {
      throw MatchSettings.refusal(
          "'columns' is a list of maps, such as [{\"offices\": [\"*\"], \"roles\": {\"name\": [\"owner\"]}}].");
    }
    int size = Json.bytes(list).length;
    if (size > MAX_COLUMNS_BYTES) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "'columns' can have %d bytes; found %d. Offices with the same columns can share a map."
              .formatted(MAX_COLUMNS_BYTES, size));
    }
    Map<String, ColumnMap> byOffice = new HashMap<>();
    for (int at = 0; at < list.size(); at++) {
      try {
        add(list.get(at), byOffice);
      } catch (NearjoinException e) {
        throw MatchSettings.refusal("Map %d under 'columns': %s".formatted(at + 1, e.getMessage()));
      }
    }
    return ColumnMaps.of(byOffice);
  }

  private static void add(JsonNode json, Map<String, ColumnMap> byOffice) {
    RulesJson.requireKeys(json, List.of("offices", "roles", "dates"));
    if (json.path("offices").isEmpty() || !json.path("roles").isObject()) {
      throw MatchSettings.refusal(
          "A map has a list of 'offices', and 'roles' with the columns of each.");
    }
    Map<ColumnRole, List<String>> roles = new EnumMap<>(ColumnRole.class);
    json.get("roles")
        .forEachEntry(
            (role, columns) -> roles.put(ColumnRole.parse(role), RulesJson.texts(role, columns)));
    var map =
        new ColumnMap(roles, RulesJson.optional(json, "dates").map(DateOrder::parse).orElse(null));
    for (String office : RulesJson.texts("offices", json.get("offices"))) {
      if (byOffice.put(office, map) != null) {
        throw MatchSettings.refusal("'" + office + "' has a map already.");
      }
    }
  }
}
