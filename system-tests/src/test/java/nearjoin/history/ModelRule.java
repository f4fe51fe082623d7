package nearjoin.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import nearjoin.common.json.Json;
import org.jspecify.annotations.Nullable;

/**
 * A rule as the checker understands it, with none of the product's code.
 *
 * @param name one that starts with "part" counts only {@link Edit#part}. One that ends in "same"
 *     needs {@link Edit#key} to agree
 * @param sorts the {@link Edit#sort}s that it covers
 * @param threshold null for the cluster's
 * @param widened under {@link #BY_ROLE}, the offices whose map also counts {@link Edit#key}
 * @param none under that rule, the keys that count as no value
 */
public record ModelRule(
    String name,
    List<String> sorts,
    @Nullable String threshold,
    Set<String> widened,
    Set<String> none) {

  /** It reads through maps what "part-same" reads by name. */
  private static final String BY_ROLE = "part-by-role-same";

  /** A role reads no more of its columns. */
  private static final int ROLE_CHARACTERS = 1000;

  public ModelRule(String name, List<String> sorts, @Nullable String threshold) {
    this(name, sorts, threshold, Set.of(), Set.of());
  }

  /**
   * One rule by roles. Then some office gets the other map, and now and then the placeholders
   * change.
   */
  static List<ModelRule> byRoleAfter(
      List<ModelRule> before, List<String> offices, List<String> keys, Random random) {
    Set<String> widened =
        new TreeSet<>(before.isEmpty() ? Set.<String>of() : before.getFirst().widened);
    Set<String> none = new TreeSet<>(before.isEmpty() ? Set.<String>of() : before.getFirst().none);
    widened.retainAll(offices);
    String office = offices.get(random.nextInt(offices.size()));
    if (!widened.remove(office)) {
      widened.add(office);
    }
    if (!keys.isEmpty() && random.nextInt(3) == 0) {
      random.ints(20, 0, keys.size()).forEach(it -> none.add(keys.get(it)));
    }
    return List.of(new ModelRule(BY_ROLE, Edit.SORTS, "0.6", widened, none));
  }

  /** How a cluster without rules compares. */
  static final ModelRule NONE = new ModelRule("", Edit.SORTS, null);

  private static final List<String> NAMES =
      List.of("whole-1", "whole-2", "part-1", "part-2", "part-same");
  private static final List<String> THRESHOLDS = Arrays.asList("0.6", "0.75", "0.9", null);

  /** Three if there were none. Otherwise one of them comes, changes or goes. */
  public static List<ModelRule> after(List<ModelRule> before, Random random) {
    List<ModelRule> rules = new ArrayList<>(before);
    do {
      String name = NAMES.get(random.nextInt(NAMES.size()));
      boolean removed = rules.removeIf(rule -> rule.name.equals(name));
      if (!removed || rules.size() < 2 || random.nextBoolean()) {
        int from = random.nextInt(Edit.SORTS.size());
        List<String> sorts = Edit.SORTS.subList(from, random.nextInt(from, Edit.SORTS.size()) + 1);
        rules.add(
            random.nextInt(rules.size() + 1),
            new ModelRule(name, sorts, THRESHOLDS.get(random.nextInt(THRESHOLDS.size()))));
      }
    } while (before.isEmpty() && rules.size() < 3);
    return rules;
  }

  /** As {@code nearjoin rules} takes them. */
  public static JsonNode json(List<ModelRule> rules) {
    ObjectNode book = Json.object();
    ArrayNode list = book.putArray("rules");
    for (ModelRule rule : rules) {
      ObjectNode json = list.addObject().put("name", rule.name).put("threshold", rule.threshold);
      if (rule.name.equals(BY_ROLE)) {
        json.putArray("roles").add("description");
        json.putArray("same").add("kind");
        json.set("none", Json.MAPPER.valueToTree(rule.none));
        ArrayNode maps = book.putArray("columns").add(map("*", List.of("part")));
        rule.widened.forEach(it -> maps.add(map(it, List.of("part", "key"))));
        continue;
      }
      json.putObject("where").set("sort", Json.MAPPER.valueToTree(rule.sorts));
      if (rule.name.startsWith("part")) {
        json.putArray("fields").add("part");
      }
      if (needsKey(rule.name)) {
        json.putArray("same").add("key");
      }
    }
    return book;
  }

  private static JsonNode map(String office, List<String> counted) {
    return Json.MAPPER.valueToTree(
        Map.of(
            "offices",
            List.of(office),
            "roles",
            Map.of("description", counted, "kind", List.of("key"))));
  }

  /** What counts in an office's record, if the rule covers it. */
  List<String> tokensAt(String office, Edit edit) {
    if (!name.equals(BY_ROLE)) {
      return tokens(name, edit);
    }
    String part = String.join(" ", edit.part());
    int ofPart = Math.min(part.length(), ROLE_CHARACTERS);
    int ofKey =
        widened.contains(office) ? Math.min(edit.key().length(), ROLE_CHARACTERS - ofPart) : 0;
    String text =
        (none.contains(part) ? "" : part.substring(0, ofPart))
            + " "
            + edit.key().substring(0, ofKey);
    // In a role, a hyphen ends a word.
    return Stream.of(text.split("[ -]"))
        .filter(it -> !it.isEmpty())
        .distinct()
        .map((edit.key() + ":")::concat)
        .toList();
  }

  /** What counts under the rule with this name, if it covers the record. */
  static List<String> tokens(String name, Edit edit) {
    List<String> words = name.startsWith("part") ? edit.part() : edit.tokens();
    String key = needsKey(name) ? edit.key() + ":" : "";
    return words.stream().map(key::concat).toList();
  }

  private static boolean needsKey(String name) {
    return name.endsWith("same");
  }

  boolean covers(Edit edit) {
    return (sorts.equals(Edit.SORTS) || sorts.contains(edit.sort()))
        && !(needsKey(name) && (edit.key().isEmpty() || none.contains(edit.key())));
  }
}
