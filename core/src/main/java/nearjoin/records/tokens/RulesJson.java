package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.roles.ColumnRole;
import org.jspecify.annotations.Nullable;

/**
 * Rules as people write them: a list such as {@code [{"name": "owners", "where": {"kind":
 * ["owner"]}, "fields": ["name"], "tokeniser": "qgram:3", "threshold": "0.5"}]}.
 */
public final class RulesJson {
  /** Every office is sent the rules in each run. */
  public static final int MAX_BYTES = 16 << 10;

  private static final List<String> KEYS =
      List.of(
          "name",
          "where",
          "except",
          "same",
          "none",
          "fields",
          "all_fields",
          "roles",
          "tokeniser",
          "threshold",
          "values");

  private RulesJson() {}

  /** Refuses anything but valid rules, naming the one at fault. */
  public static List<Rule> parse(JsonNode list) {
    if (!list.isArray()) {
      throw MatchSettings.refusal(
          "Rules are a JSON list, such as [{\"name\": \"all\"}], or [] for none.");
    }
    int size = Json.bytes(list).length;
    if (list.size() > Rule.MOST || size > MAX_BYTES) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "There can be %d rules, of %d bytes in all; found %d, of %d bytes."
              .formatted(Rule.MOST, MAX_BYTES, list.size(), size));
    }
    List<Rule> rules = new ArrayList<>();
    for (JsonNode json : list) {
      try {
        Rule rule = parseOne(json);
        MatchSettings settings = rule.settingsIn(MatchSettings.DEFAULT);
        if (rule.byRole() != null) {
          settings.names().forEach(ColumnRole::parse);
        }
        rules.add(rule);
      } catch (NearjoinException e) {
        String name = json.path("name").isTextual() ? " (" + json.get("name") + ")" : "";
        throw MatchSettings.refusal(
            "Rule %d%s: %s".formatted(rules.size() + 1, name, e.getMessage()));
      }
    }
    return MatchSettings.DEFAULT.withRules(rules).rules();
  }

  /** What {@link #parse} reads, with only the keys that each rule sets. */
  public static ArrayNode of(List<Rule> rules) {
    ArrayNode list = Json.MAPPER.createArrayNode();
    for (Rule rule : rules) {
      ObjectNode json = Json.MAPPER.valueToTree(rule);
      json.put("threshold", Objects.toString(rule.threshold(), null));
      Agreement same = rule.same();
      if (same != null) {
        json.set("same", fieldsOf(same));
        json.set("none", same.none().isEmpty() ? null : Json.MAPPER.valueToTree(same.none()));
      }
      ByRole byRole = rule.byRole();
      if (byRole != null) {
        json.set("roles", json.get("fields"));
        json.remove(List.of("fields", "values", "by_role", "none"));
        json.set("none", byRole.none().isEmpty() ? null : Json.MAPPER.valueToTree(byRole.none()));
      }
      if (json.path("fields").isArray() && json.get("fields").isEmpty()) {
        json.put("all_fields", true);
      }
      list.add(json.removeIf(value -> value.isNull() || (value.isObject() && value.isEmpty())));
    }
    return list;
  }

  /** The value of {@code same}. A field with one name needs no list of its own. */
  private static JsonNode fieldsOf(Agreement same) {
    return Json.MAPPER.valueToTree(
        same.fields().stream().map(it -> it.size() == 1 ? it.getFirst() : it).toList());
  }

  /** One of {@link MatchSettings#byRule}, with what it takes from the cluster's settings. */
  public static JsonNode inFull(MatchSettings rule) {
    Coverage coverage = Objects.requireNonNull(rule.coverage());
    return of(List.of(
            new Rule(
                rule.rule(),
                coverage.where(),
                coverage.except(),
                rule.fields(),
                rule.tokeniser(),
                rule.threshold(),
                rule.values(),
                rule.same(),
                rule.byRole())))
        .get(0)
        .<ObjectNode>require()
        .without("all_fields");
  }

  private static Rule parseOne(JsonNode json) {
    if (!json.hasNonNull("name")) {
      throw MatchSettings.refusal("A rule is a JSON object with a 'name'.");
    }
    requireKeys(json, KEYS);
    List<String> none = json.hasNonNull("none") ? texts("none", json.get("none")) : List.of();
    boolean byRole = json.hasNonNull("roles");
    if (byRole) {
      requireOnlyRoles(json);
    }
    String counted = byRole ? "roles" : "fields";
    return new Rule(
        text("name", json.get("name")),
        valuesByField("where", json.path("where")),
        valuesByField("except", json.path("except")),
        countsAllFields(json)
            ? List.of()
            : json.hasNonNull(counted) ? texts(counted, json.get(counted)) : null,
        optional(json, "tokeniser").orElse(null),
        optional(json, "threshold").map(Threshold::parse).orElse(null),
        optional(json, "values").map(Values::parse).orElse(null),
        agreement(json, byRole ? List.of() : none),
        byRole ? new ByRole(none) : null);
  }

  /** A file may also say so by an empty list of fields, which the API takes for none given. */
  private static boolean countsAllFields(JsonNode rule) {
    JsonNode all = rule.path("all_fields");
    if (rule.hasNonNull("all_fields") && !all.isBoolean()) {
      throw MatchSettings.refusal("'all_fields' is true or false.");
    } else if (all.asBoolean() && (!rule.path("fields").isEmpty() || rule.hasNonNull("roles"))) {
      throw MatchSettings.refusal("A rule with 'all_fields' names no 'fields' or 'roles'.");
    }
    return all.asBoolean();
  }

  static void requireKeys(JsonNode json, List<String> keys) {
    json.forEachEntry(
        (key, _) -> {
          if (!keys.contains(key)) {
            throw MatchSettings.refusal("Unknown key '" + key + "'; expected one of " + keys + ".");
          }
        });
  }

  private static void requireOnlyRoles(JsonNode rule) {
    if (rule.hasNonNull("fields") || rule.hasNonNull("values")) {
      throw MatchSettings.refusal(
          "A rule with 'roles' has no 'fields' or 'values': each role brings its own.");
    } else if (rule.get("roles").isEmpty()) {
      throw MatchSettings.refusal("'roles' takes a list of at least one role.");
    } else if (rule.path("same").valueStream().anyMatch(JsonNode::isArray)) {
      throw MatchSettings.refusal("Beside 'roles', 'same' is a plain list of roles.");
    }
  }

  private static @Nullable Agreement agreement(JsonNode rule, List<String> none) {
    JsonNode same = rule.path("same");
    if (!rule.hasNonNull("same") || (same.isArray() && same.isEmpty())) {
      if (!none.isEmpty()) {
        throw MatchSettings.refusal(
            "'none' lists placeholders in the fields under 'same', but there are no such fields.");
      }
      return null;
    } else if (!same.isArray()) {
      throw MatchSettings.refusal("'same' takes a list, in square brackets.");
    }
    return new Agreement(
        same.valueStream()
            .map(it -> it.isArray() ? texts("same", it) : List.of(text("same", it)))
            .toList(),
        none);
  }

  private static Map<String, List<String>> valuesByField(String key, JsonNode json) {
    if (!json.isObject() && !json.isMissingNode() && !json.isNull()) {
      throw MatchSettings.refusal(
          "'" + key + "' gives fields' values, such as {\"kind\": [\"owner\"]}.");
    }
    Map<String, List<String>> values = new LinkedHashMap<>();
    json.forEachEntry((field, some) -> values.put(field, texts(field, some)));
    return values;
  }

  static List<String> texts(String key, JsonNode json) {
    if (!json.isArray()) {
      throw MatchSettings.refusal("'" + key + "' takes a list, in square brackets.");
    }
    // Records' values are compared as written, and a parser does not keep a fraction's spelling.
    if (json.valueStream().anyMatch(JsonNode::isFloatingPointNumber)) {
      throw MatchSettings.refusal(
          "Put the fractions under '" + key + "' in quotes, as records spell them.");
    }
    return json.valueStream().map(value -> text(key, value)).toList();
  }

  static Optional<String> optional(JsonNode json, String key) {
    return json.hasNonNull(key) ? Optional.of(text(key, json.get(key))) : Optional.empty();
  }

  private static String text(String key, JsonNode json) {
    if (!json.isValueNode() || json.isNull() || !UTF_8.newEncoder().canEncode(json.asText())) {
      throw MatchSettings.refusal("'" + key + "' takes text; found " + json + ".");
    }
    return json.asText();
  }
}
