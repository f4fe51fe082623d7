package nearjoin.records.roles;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * The roles of one office's columns.
 *
 * @param roles each with its top-level fields, named in any letter case. A field may be under
 *     several
 * @param dates without it, a date that could be read either way round is no value
 */
public record ColumnMap(
    @JsonProperty("roles") Map<ColumnRole, List<String>> roles,
    @JsonProperty("dates") @Nullable DateOrder dates) {

  /** Of an office that has none. No rule by roles covers its records. */
  public static final ColumnMap EMPTY = new ColumnMap(Map.of(), null);

  public ColumnMap {
    Map<ColumnRole, List<String>> sorted = new EnumMap<>(ColumnRole.class);
    roles.forEach((role, columns) -> sorted.put(role, checked(role, columns)));
    roles = Collections.unmodifiableMap(sorted);
    dates =
        roles.containsKey(ColumnRole.DATE) || roles.containsKey(ColumnRole.BIRTH_DATE)
            ? dates
            : null;
  }

  public Set<ColumnRole> rolesOf(String column) {
    Set<ColumnRole> held = EnumSet.noneOf(ColumnRole.class);
    roles.forEach(
        (role, columns) -> {
          if (columns.stream().anyMatch(column::equalsIgnoreCase)) {
            held.add(role);
          }
        });
    return held;
  }

  public List<String> columnsOf(ColumnRole role) {
    return roles.getOrDefault(role, List.of());
  }

  /**
   * The part that decides how some roles are read: their columns, each with all the roles that it
   * holds.
   */
  public ColumnMap forRoles(Collection<ColumnRole> wanted) {
    Map<ColumnRole, List<String>> kept = new EnumMap<>(ColumnRole.class);
    roles.forEach(
        (role, columns) ->
            kept.put(
                role,
                columns.stream()
                    .filter(it -> !Collections.disjoint(rolesOf(it), wanted))
                    .toList()));
    kept.values().removeIf(List::isEmpty);
    return new ColumnMap(kept, dates);
  }

  public ByteWriter write(ByteWriter out) {
    out.list(
        roles.entrySet(), it -> out.text(it.getKey().toString()).list(it.getValue(), out::text));
    return out.text(Objects.toString(dates, ""));
  }

  public static ColumnMap read(ByteReader in) {
    Map<ColumnRole, List<String>> roles = new EnumMap<>(ColumnRole.class);
    for (int left = in.count(); left > 0; left--) {
      roles.put(ColumnRole.parse(in.text()), in.list(in::text));
    }
    String dates = in.text();
    return new ColumnMap(roles, dates.isEmpty() ? null : DateOrder.parse(dates));
  }

  static NearjoinException refusal(String message) {
    return new NearjoinException(ErrorCode.BAD_INPUT, message);
  }

  private static List<String> checked(ColumnRole role, List<String> columns) {
    if (!role.isWhole()) {
      throw refusal("'%s' is taken from '%s', so map that instead.".formatted(role, role.whole()));
    }
    Set<String> seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    if (columns.isEmpty()
        || columns.stream().anyMatch(it -> it.isBlank() || it.equals("id") || !seen.add(it))) {
      throw refusal(
          "The role '%s' needs the names of its columns, each once, and 'id' cannot be one."
              .formatted(role));
    }
    return List.copyOf(columns);
  }
}
