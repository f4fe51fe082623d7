package nearjoin.client.sync.mariadb;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import nearjoin.client.sync.jdbc.ChangeLog;
import nearjoin.client.sync.jdbc.Column;
import nearjoin.client.sync.jdbc.Sql;
import nearjoin.client.sync.jdbc.TableName;

/** A table of MariaDB or MySQL whose every change the binary log shows by key. */
final class BinlogTable {
  private static final String KIND =
      "SELECT table_type, engine FROM information_schema.tables WHERE table_schema = ? AND table_name = ?";

  private static final String LAST_UPDATE =
      """
      SELECT COALESCE(TO_SECONDS(update_time), 0) FROM information_schema.tables
      WHERE table_schema = ? AND table_name = ?""";

  private static final String COLUMNS =
      """
      SELECT column_name, ordinal_position, data_type, column_type, character_set_name, collation_name,
        COALESCE(character_octet_length, 0), is_nullable, column_key, extra,
        COALESCE(generation_expression, '')
      FROM information_schema.columns WHERE table_schema = ? AND table_name = ?""";

  private static final Pattern CASCADE =
      Pattern.compile("ON (DELETE|UPDATE) (CASCADE|SET NULL|SET DEFAULT)");

  /** The functions whose result does not follow from the row, as MariaDB spells them. */
  private static final Pattern VOLATILE =
      Pattern.compile(
          "(?i)\\b((cur(date|time|rent_\\w+)|sysdate|utc_\\w+|rand(om_bytes)?|uuid(_short|_v\\d)?|sys_guid)\\("
              + "|(unix_timestamp|connection_id)\\(\\))");

  /** The log does not say how many bytes such a time has, so all after it would be misread. */
  private static final Pattern OLD_FRACTION =
      Pattern.compile("\\w+\\([1-6]\\) /\\* mariadb-5\\.3 \\*/");

  private final Statement statement;
  private final String schema;
  private final String name;
  private final BinlogKey key;

  /** {@code wholeRows} says whether the server logs more of a row than its primary key. */
  BinlogTable(Statement statement, ChangeLog.Table table, boolean wholeRows) throws SQLException {
    this.statement = statement;
    List<String> parts = TableName.partsOf(table.sql());
    name = parts.getLast();
    schema =
        parts.size() > 1 ? parts.getFirst() : Sql.row(statement, "SELECT DATABASE()").getFirst();
    List<String> kind = Sql.row(statement, KIND, schema, name);
    if (kind.getFirst().contains("VIEW")) {
      throw ChangeLog.refusal(name + " is a view, so the log does not show its changes");
    } else if (!kind.equals(List.of("BASE TABLE", "InnoDB"))) {
      throw ChangeLog.refusal(
          name + " is no plain InnoDB table, so its rows may differ from what the log shows");
    }
    // MariaDB shows a user who may only read the table no constraint in information_schema.
    if (CASCADE.matcher(Sql.row(statement, "SHOW CREATE TABLE " + table.sql()).get(1)).find()) {
      throw ChangeLog.refusal(
          "a foreign key of "
              + name
              + " cascades, and the log does not show what a cascade changes");
    }
    List<List<String>> columns = Sql.rows(statement, COLUMNS, schema, name);
    Set<String> changing = changingWithoutWrite(columns);
    for (List<String> facts : columns) {
      String column = facts.getFirst();
      if (OLD_FRACTION.matcher(facts.get(3)).matches()) {
        throw ChangeLog.refusal(
            "'%s' has an old format whose log cannot be read. ALTER TABLE with FORCE renews it"
                .formatted(column));
      } else if (changing.contains(column)
          && table.read().stream().anyMatch(it -> it.name().equals(column))) {
        throw ChangeLog.refusal(
            "the virtual column '%s' changes without a write. Leave it out with --exclude"
                .formatted(column));
      }
    }
    key = new BinlogKey(statement);
    for (Column column : table.key()) {
      List<String> facts =
          columns.stream()
              .filter(row -> row.getFirst().equals(column.name()))
              .findFirst()
              .orElseThrow();
      if (table.key().size() > 1 && facts.get(7).equals("YES")) {
        throw ChangeLog.refusalOfNulls(column);
      } else if (facts.get(9).contains(" GENERATED")
          || !(wholeRows || facts.get(8).equals("PRI"))) {
        throw ChangeLog.refusal(
            """
            the log would lack '%s'. The id's columns must not be generated, and must be in the \
            primary key unless binlog_row_image is FULL"""
                .formatted(column.name()));
      }
      key.add(column, facts);
    }
  }

  /** The virtual columns that call a volatile function, or rest on another that does. */
  private static Set<String> changingWithoutWrite(List<List<String>> columns) {
    Set<String> changing = new HashSet<>();
    for (boolean grew = true; grew; ) {
      grew = false;
      for (List<String> facts : columns) {
        String expression = facts.get(10);
        if (facts.get(9).contains("VIRTUAL")
            && (VOLATILE.matcher(expression).find()
                || changing.stream().anyMatch(other -> names(expression, other)))) {
          grew |= changing.add(facts.getFirst());
        }
      }
    }
    return changing;
  }

  /** The quotes around a name, and so those doubled within it, depend on the session. */
  private static boolean names(String expression, String column) {
    String bare = Pattern.quote(column.replaceAll("[`\"]", ""));
    return Pattern.compile("(?iu)(?<!\\w)" + bare + "(?![\\w(])")
        .matcher(expression.replaceAll("[`\"]", ""))
        .find();
  }

  /** Whether case counts depends on the server, and a needless key does no harm. */
  boolean isNamed(String otherSchema, String otherName) {
    return schema.equalsIgnoreCase(otherSchema) && name.equalsIgnoreCase(otherName);
  }

  /** A statement is logged in its client's character set, so only a plain name can be ruled out. */
  boolean mayBeNamedIn(String sql) {
    return !name.matches("\\w+")
        || Pattern.compile("(?i)(?<![a-z_])" + name + "(?!\\w)").matcher(sql).find();
  }

  /** The second of its last change, even of one that no log has, or 0 if InnoDB has forgotten. */
  long lastUpdate() throws SQLException {
    return Long.parseLong(Sql.row(statement, LAST_UPDATE, schema, name).getFirst());
  }

  BinlogKey key() {
    return key;
  }
}
