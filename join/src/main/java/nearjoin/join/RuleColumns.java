package nearjoin.join;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.records.roles.ColumnMaps;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.rows.Columns;
import nearjoin.records.tokens.Coverage;
import nearjoin.records.tokens.MatchSettings;

/**
 * The columns that one rule reads at an office, whether it names them or their roles.
 *
 * @param rule {@link MatchSettings#at} that office
 */
public record RuleColumns(String name, MatchSettings rule) {
  public List<String> all() {
    return columnsOf(rule.names());
  }

  /**
   * Those that might have changed a record's partners, had it had them.
   *
   * @param fields the record's, with or without a value
   */
  public List<String> lackedBy(byte[] record, Collection<String> fields) {
    boolean leftOut = !rule.withSame(null).covers(record);
    return (leftOut ? ofConditions() : all())
        .stream().filter(column -> !Columns.isAmong(column, fields)).toList();
  }

  /** For people, a field that the rule names, or a role with its columns. */
  public String inWords(String named) {
    if (rule.byRole() == null) {
      return named;
    }
    List<String> columns = columnsOf(Stream.of(named));
    if (columns.isEmpty()) {
      return "the role %s, for which the office has no field".formatted(named);
    }
    String own = String.join("/", columns);
    return own.equalsIgnoreCase(named) ? own : "%s (as %s)".formatted(own, named);
  }

  private List<String> ofConditions() {
    Coverage coverage = rule.coverage();
    return coverage == null ? List.of() : columnsOf(coverage.fields());
  }

  private List<String> columnsOf(Stream<String> names) {
    ColumnMaps maps = rule.columns();
    return (rule.byRole() == null || maps == null
            ? names
            : names.flatMap(it -> maps.sole().columnsOf(ColumnRole.parse(it).whole()).stream()))
        .distinct()
        .toList();
  }
}
