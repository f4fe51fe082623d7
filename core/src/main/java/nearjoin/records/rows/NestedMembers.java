package nearjoin.records.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.util.RawValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** Makes columns of what lies below a record's top level. It changes {@link JsonText#members}. */
public final class NestedMembers {
  public static final String ATTRIBUTES = "attributes";
  private static final Set<String> OF_ESRI_FEATURE = Set.of(ATTRIBUTES, "geometry", "centroid");

  /** What lies at a path within a value, and the value without it. */
  private record Split(Object found, Object rest) {}

  private NestedMembers() {}

  public static boolean isEsriFeature(Map<String, Object> members) {
    return OF_ESRI_FEATURE.containsAll(members.keySet()) && of(members.get(ATTRIBUTES)) != null;
  }

  /** Its attributes are its columns. */
  public static void flattenEsriFeature(Map<String, Object> members) {
    Map<String, Object> attributes = of(members.remove(ATTRIBUTES));
    if (attributes != null) {
      attributes.forEach(
          (name, value) -> members.put(Columns.freeName(name, members.keySet()), value));
    }
  }

  /** Moves the value at each path, such as {@code parcel.number}, to a member of that name. */
  public static void lift(Map<String, Object> members, List<String> paths) {
    for (String path : paths) {
      Object value =
          Columns.isAmong(path, members.keySet()) ? null : replace(members, path, _ -> "");
      if (value != null) {
        members.put(path, value);
      }
    }
  }

  /** As {@link #lift}, and it leaves nothing at the paths that are excluded. */
  public static void takeOut(Map<String, Object> members, List<String> paths, RowOptions options) {
    lift(members, paths);
    for (String path : paths) {
      if (Columns.isAmong(path, options.excluded())) {
        drop(members, path);
      }
    }
  }

  /** After {@link #lift}, removes what else lies at a path, such as in another letter case. */
  public static void drop(Map<String, Object> members, String path) {
    members.replaceAll(
        (name, whole) -> {
          Object rest = whole;
          Split split;
          while ((split = below(name, rest, path, _ -> "")) != null) {
            rest = split.rest;
          }
          return rest;
        });
  }

  /** As {@link #lift}, in a copy of a saved record. A path may begin at a feature. */
  public static ValidRecord lifted(ValidRecord record, List<String> names) {
    List<String> paths = names.stream().filter(name -> name.contains(".")).toList();
    Map<String, Object> members =
        paths.isEmpty() ? null : JsonText.members(new String(record.fields(), UTF_8));
    if (members == null) {
      return record;
    }
    lift(members, paths);
    for (String path : paths) {
      if (!Columns.isAmong(path, members.keySet())) {
        Object value = replace(members, withinFeature(path), _ -> "");
        members.put(path, Objects.requireNonNullElse(value, ""));
      }
    }
    return new ValidRecord(record.id(), objectOf(members).rawValue().toString().getBytes(UTF_8));
  }

  /** Applies the options for one path where its value stands, and returns whether there is one. */
  public static boolean respell(Map<String, Object> members, String path, CellRules rules) {
    return replace(members, path, rules::applyWithin) != null;
  }

  /** The texts that a saved record has at a name or a path, which may begin at a feature. */
  public static List<String> textsAt(ValidRecord record, String path) {
    Map<String, Object> members =
        Objects.requireNonNullElse(
            JsonText.members(new String(record.fields(), UTF_8)), new HashMap<>());
    Object found = replace(members, path, it -> it);
    if (found == null) {
      found = replace(members, withinFeature(path), it -> it);
    }
    List<String> texts = new ArrayList<>();
    if (found != null) {
      JsonText.withStrings(
          found,
          text -> {
            texts.add(text);
            return text;
          });
    }
    return texts;
  }

  public static String withinFeature(String path) {
    return path.replaceFirst("(?i)^(properties|attributes)\\.", "");
  }

  /** MongoDB wraps a value in an object that names its type, such as {@code {"$oid": "65a1"}}. */
  public static Object withoutTypeWrapper(Object value) {
    Map<String, Object> wrapper = of(value);
    return wrapper != null
            && wrapper.size() == 1
            && wrapper.keySet().iterator().next().startsWith("$")
        ? wrapper.values().iterator().next()
        : value;
  }

  /**
   * Returns what was there, as a list if several names fit. A change to empty text removes it.
   * Letter case counts only between members that differ in nothing else.
   */
  private static @Nullable Object replace(
      Map<String, Object> members, String path, UnaryOperator<Object> change) {
    List<Object> found = new ArrayList<>();
    for (boolean exactly : List.of(true, false)) {
      for (String name : List.copyOf(members.keySet())) {
        if (path.startsWith(name) != exactly) {
          continue;
        }
        Object value = Objects.requireNonNull(members.get(name));
        Split split = below(name, value, path, change);
        if (name.equalsIgnoreCase(path)) {
          found.add(value);
          Object changed = change.apply(value);
          members.compute(name, (_, _) -> changed.equals("") ? null : changed);
        } else if (split != null) {
          found.add(split.found);
          members.put(name, split.rest);
        }
      }
      if (!found.isEmpty()) {
        return found.size() == 1 ? found.getFirst() : listOf(found);
      }
    }
    return null;
  }

  /** As {@link #split}, for a path that must begin with the member's name. */
  private static @Nullable Split below(
      String name, Object value, String path, UnaryOperator<Object> change) {
    return path.regionMatches(true, 0, name + ".", 0, name.length() + 1)
        ? split(value, path.substring(name.length() + 1), change)
        : null;
  }

  /** Null if nothing lies at the path. Through a list, it finds a list of what the items have. */
  private static @Nullable Split split(Object value, String path, UnaryOperator<Object> change) {
    Map<String, Object> inner = of(value);
    if (inner != null) {
      Object found = replace(inner, path, change);
      return found == null ? null : new Split(found, inner.isEmpty() ? "" : objectOf(inner));
    }
    List<Object> found = new ArrayList<>();
    List<Object> rest = new ArrayList<>();
    for (Object item : JsonText.items(value)) {
      Split part = split(item, path, change);
      rest.add(part == null ? item : part.rest);
      if (part != null) {
        found.add(part.found);
      }
    }
    return found.isEmpty() ? null : new Split(listOf(found), listOf(rest));
  }

  private static RawValue listOf(List<Object> items) {
    var list = Json.MAPPER.createArrayNode();
    items.stream().filter(item -> !item.equals("")).forEach(list::addPOJO);
    return new RawValue(JsonText.encodable(list.toString()));
  }

  private static RawValue objectOf(Map<String, Object> members) {
    var object = Json.object();
    members.values().removeIf(""::equals);
    members.forEach(object::putPOJO);
    return new RawValue(JsonText.encodable(object.toString()));
  }

  private static @Nullable Map<String, Object> of(@Nullable Object value) {
    return value instanceof RawValue raw ? JsonText.members(raw.rawValue().toString()) : null;
  }
}
