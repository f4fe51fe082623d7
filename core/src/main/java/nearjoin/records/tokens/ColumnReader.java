package nearjoin.records.tokens;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.RoleReader;
import org.jspecify.annotations.Nullable;

/** Tells what a record has in each column that the rules name. Each thread needs its own. */
public final class ColumnReader {
  public enum State {
    /** No rule that names the column is for such records. */
    NOT_WANTED,
    EMPTY,
    UNREADABLE,
    READ
  }

  private final List<MatchSettings> rules;
  private final List<Predicate<byte[]>> filters;

  /** With the rules that name each. One more bit is for a column that chooses records. */
  private final Map<NamedColumn, BitSet> columns = new LinkedHashMap<>();

  private final @Nullable ColumnMap map;
  private final @Nullable RoleReader roles;

  /** Takes a cluster's settings {@link MatchSettings#at} one office. */
  public ColumnReader(MatchSettings settings) {
    rules = settings.byRule();
    filters =
        rules.stream()
            .<Predicate<byte[]>>map(it -> coversAll(it) ? _ -> true : it.filter())
            .toList();
    map = settings.columns() == null ? null : settings.columns().sole();
    // A placeholder is understood, so it counts as read.
    roles =
        map == null
            ? null
            : settings.withRoles(new ByRole(List.of()), settings.columns()).roleReader();
    for (int at = 0; at < rules.size(); at++) {
      MatchSettings rule = rules.get(at);
      Set<String> choosing =
          rule.coverage() == null ? Set.of() : rule.coverage().fields().collect(Collectors.toSet());
      for (String name : rule.names().toList()) {
        for (NamedColumn column : columnsOf(rule, name)) {
          columns
              .computeIfAbsent(column, _ -> new BitSet())
              .set(choosing.contains(name) ? rules.size() : at);
        }
      }
    }
  }

  public List<NamedColumn> columns() {
    return List.copyOf(columns.keySet());
  }

  /** Names all that {@link #read} rests on. */
  public String definition() {
    return Stream.concat(
            Stream.of(columns, Objects.toString(map), ColumnRole.VERSION, Coverage.VERSION),
            rules.stream()
                .flatMap(
                    it ->
                        Stream.of(
                            it.revision(), coversAll(it) ? "" : it.coverage() + " " + it.byRole())))
        .toList()
        .toString();
  }

  /** In the order of {@link #columns}. Takes the fields of a {@link ValidRecord}. */
  public List<State> read(byte[] fields) {
    BitSet covering = new BitSet();
    covering.set(rules.size());
    for (int at = 0; at < rules.size(); at++) {
      covering.set(at, filters.get(at).test(fields));
    }
    Map<String, List<String>> values = Fields.valuesByField(fields, this::isNamed);
    List<State> states = new ArrayList<>();
    columns.forEach(
        (column, naming) ->
            states.add(naming.intersects(covering) ? stateOf(column, values) : State.NOT_WANTED));
    return states;
  }

  private State stateOf(NamedColumn column, Map<String, List<String>> values) {
    String name = column.column();
    if (name != null) {
      for (Map.Entry<String, List<String>> field : values.entrySet()) {
        if (isNameOf(field.getKey(), name)
            && !field.getValue().stream().allMatch(String::isBlank)) {
          return State.READ;
        }
      }
      return State.EMPTY;
    }
    ColumnRole role = Objects.requireNonNull(column.role());
    if (!Objects.requireNonNull(roles).words(role, values).isEmpty()) {
      return State.READ;
    }
    return roles.texts(role, values).isEmpty() ? State.EMPTY : State.UNREADABLE;
  }

  /** A role that the office's map lacks was left out on purpose. */
  private List<NamedColumn> columnsOf(MatchSettings rule, String name) {
    if (rule.byRole() == null) {
      return List.of(new NamedColumn(null, name));
    }
    ColumnRole role = ColumnRole.parse(name).whole();
    List<String> held = map == null ? List.of() : map.columnsOf(role);
    List<NamedColumn> all = new ArrayList<>();
    if (!held.isEmpty()) {
      all.add(new NamedColumn(role, null));
    }
    held.forEach(it -> all.add(new NamedColumn(role, it)));
    return all;
  }

  private boolean isNamed(String field) {
    for (NamedColumn column : columns.keySet()) {
      if (column.column() != null && isNameOf(field, column.column())) {
        return true;
      }
    }
    return false;
  }

  private static boolean isNameOf(String field, String name) {
    return Tokeniser.isNameOf(field.strip(), name.strip());
  }

  private static boolean coversAll(MatchSettings rule) {
    return rule.coverage() == null || rule.coverage().coversAll();
  }
}
