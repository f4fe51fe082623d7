package nearjoin.records.roles;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads one office's records by role. A record is given as the values under each of its fields. */
public final class RoleReader {
  /** No name or address is longer, and it bounds a record's tokens and the work on them. */
  public static final int MOST_CHARACTERS = 1000;

  /** One of these may be spread over columns, as a day, a month and a year are. */
  private static final Set<ColumnRole> JOINED =
      EnumSet.of(
          ColumnRole.BIRTH_DATE,
          ColumnRole.DATE,
          ColumnRole.POSTCODE,
          ColumnRole.PARCEL,
          ColumnRole.REFERENCE);

  private record Divided(String value, Set<ColumnRole> held, Map<ColumnRole, String> parts) {}

  private final ColumnMap map;
  private final Map<String, Set<ColumnRole>> rolesByColumn =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final List<String> none;
  private final RoleRevision revision;
  private final Function<String, List<String>> nested;
  private final Map<ColumnRole, Set<Set<String>>> placeholders = new EnumMap<>(ColumnRole.class);

  /** The latest value with several roles, which are mostly asked for in a row. */
  private Divided divided = new Divided("", Set.of(), Map.of());

  /**
   * Each thread needs its own.
   *
   * @param none values that count as no value in any role, however they are spelt
   * @param nested gives the values in one that is JSON text, and any other value as it is
   */
  public RoleReader(
      ColumnMap map,
      List<String> none,
      RoleRevision revision,
      Function<String, List<String>> nested) {
    this.revision = revision;
    this.nested = nested;
    this.map = map;
    this.none = none;
    map.roles().values().forEach(all -> all.forEach(it -> rolesByColumn.put(it, map.rolesOf(it))));
  }

  public boolean reads(String field) {
    return rolesByColumn.containsKey(field);
  }

  /** The role's text as written, in the map's order of columns. */
  public List<String> texts(ColumnRole role, Map<String, List<String>> record) {
    List<String> texts = new ArrayList<>();
    int room = MOST_CHARACTERS;
    boolean revised = revision != RoleRevision.FIRST;
    for (String column : map.columnsOf(role)) {
      Set<ColumnRole> held = Objects.requireNonNull(rolesByColumn.get(column));
      for (Map.Entry<String, List<String>> field : record.entrySet()) {
        for (String value :
            column.equalsIgnoreCase(field.getKey())
                ? counted(field.getValue())
                : List.<String>of()) {
          int taken =
              Math.min(revised ? value.codePointCount(0, value.length()) : value.length(), room);
          String start = value.substring(0, revised ? value.offsetByCodePoints(0, taken) : taken);
          room -= taken;
          String text = start.isBlank() ? null : partOf(start, held, role);
          if (text != null) {
            texts.add(text);
          }
        }
      }
    }
    return texts;
  }

  /** The role's words in their normal form, less the placeholders. */
  public List<String> words(ColumnRole role, Map<String, List<String>> record) {
    if (!role.isWhole()) {
      List<String> part = role.from(words(role.whole(), record));
      return revision != RoleRevision.FIRST && role.isOfADate()
          ? unlessPlaceholder(role, part)
          : part;
    }
    List<String> texts = texts(role, record);
    if (revision == RoleRevision.THIRD && texts.size() > 1) {
      if (role == ColumnRole.NAME || role == ColumnRole.SELLER) {
        // A title in one column is judged by the words of the next.
        texts.removeIf(it -> !none.isEmpty() && isPlaceholder(role, wordsOf(role, it)));
        texts.replaceAll(it -> NormalForms.spelt(role, it));
        return unlessPlaceholder(role, NameForm.read(texts));
      } else if (JOINED.contains(role)) {
        texts.replaceAll(it -> NormalForms.wholeValue(role, it));
      }
    }
    List<String> words = new ArrayList<>();
    for (String text : JOINED.contains(role) ? List.of(String.join(" ", texts)) : texts) {
      words.addAll(unlessPlaceholder(role, wordsOf(role, text)));
    }
    return unlessPlaceholder(role, words);
  }

  /** The normal form of one of this office's texts. */
  public List<String> wordsOf(ColumnRole role, String text) {
    return revision.wordsOf(role, text, map.dates());
  }

  /** A value for a rule that all offices are to read alike, so with no order of dates. */
  public static Set<String> wordsInARule(ColumnRole role, String value) {
    return Set.copyOf(RuleValue.of(role, value, null, RoleRevision.THIRD));
  }

  /** A value that a rule names, as this office reads it. Empty if it cannot. */
  public Set<String> wordsOfRuleValue(ColumnRole role, String value) {
    return Set.copyOf(
        revision == RoleRevision.FIRST
            ? revision.wordsOf(role, value, null)
            : RuleValue.of(role, value, map.dates(), revision));
  }

  /**
   * Likewise for a placeholder. A whole date is none in its year, or 1900-01-01 would void 1900.
   */
  public Set<String> wordsOfPlaceholder(ColumnRole role, String value) {
    return role.isWhole()
        ? wordsOfRuleValue(role, value)
        : Set.copyOf(RuleValue.yearOrMonth(role, value));
  }

  /** As for fields, JSON text stands for the values in it, and a geometry for nothing. */
  private List<String> counted(List<String> values) {
    if (revision != RoleRevision.THIRD) {
      return values;
    }
    List<String> counted = new ArrayList<>();
    values.forEach(it -> counted.addAll(nested.apply(it)));
    counted.removeIf(FieldSpelling::isShape);
    return counted;
  }

  private @Nullable String partOf(String value, Set<ColumnRole> held, ColumnRole role) {
    if (held.size() == 1) {
      return value;
    }
    if (!divided.value().equals(value) || !divided.held().equals(held)) {
      divided = new Divided(value, held, MixedColumn.divide(value, held, revision));
    }
    return divided.parts().get(role);
  }

  private List<String> unlessPlaceholder(ColumnRole role, List<String> words) {
    return isPlaceholder(role, words) ? List.of() : words;
  }

  private boolean isPlaceholder(ColumnRole role, List<String> words) {
    Set<Set<String>> ofRole =
        placeholders.computeIfAbsent(
            role,
            _ -> none.stream().map(it -> wordsOfPlaceholder(role, it)).collect(Collectors.toSet()));
    return !ofRole.isEmpty() && ofRole.contains(Set.copyOf(words));
  }
}
