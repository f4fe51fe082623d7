package nearjoin.client.sync.postgres;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.client.sync.jdbc.ChangeLog;
import nearjoin.client.sync.jdbc.Column;
import nearjoin.client.sync.jdbc.Sql;

/** A PostgreSQL table, with its partitions and heirs, whose every change the log shows by key. */
final class PostgresLoggedTable {
  private static final String FAMILY =
      """
      WITH RECURSIVE family (id) AS (
        SELECT ?::text::regclass::oid
        UNION SELECT inhrelid FROM pg_catalog.pg_inherits JOIN family ON inhparent = id)
      SELECT id, id::regclass, relkind, relpersistence, amname
      FROM family JOIN pg_catalog.pg_class member ON member.oid = id
        LEFT JOIN pg_catalog.pg_am method ON method.oid = relam ORDER BY 1""";

  private static final String IN_IDENTITY =
      """
      (relreplident = 'f' OR EXISTS (
        SELECT FROM pg_catalog.pg_index
        WHERE indrelid = attrelid AND indisvalid AND indimmediate
          AND attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1])
          AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END))""";

  /** The tables whose log may lack a column's old value. */
  private static final String WITHOUT_IDENTITY =
      """
      SELECT attrelid::regclass FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class ON oid = attrelid
      WHERE attrelid = ANY (?::text::oid[]) AND attname = ? AND relkind = 'r'
        AND (attgenerated <> '' OR NOT %s)"""
          .formatted(IN_IDENTITY);

  /** From this version on, a published table with such a column cannot be updated. */
  private static final int REFUSES_GENERATED_IDENTITY = 18;

  private static final String GENERATED_IN_IDENTITY =
      """
      SELECT attname, attrelid::regclass FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class ON oid = attrelid
      WHERE attrelid = ANY (?::text::oid[]) AND relkind = 'r' AND attgenerated <> '' AND NOT attisdropped
        AND %s"""
          .formatted(IN_IDENTITY);

  /** A column's type beneath any domains, whose checks a looked-up key need not pass. */
  private static final String TYPE =
      """
      WITH RECURSIVE types (id, required) AS (
        SELECT atttypid, attnotnull FROM pg_catalog.pg_attribute
          WHERE attrelid = ?::text::regclass AND attname = ?
        UNION ALL SELECT typbasetype, required FROM types JOIN pg_catalog.pg_type ON oid = id)
      SELECT CASE typtype WHEN 'e' THEN 'enum' ELSE typname END, format_type(id, -1), required
      FROM types JOIN pg_catalog.pg_type ON oid = id WHERE typtype <> 'd'""";

  /**
   * All that can change rows, or keep changes out of the log, without a message there. The xmin
   * also shows what was changed and put back. Labels and composite types count wherever they are
   * used, as they may lie deep in a column's type.
   */
  private static final String DEFINITION =
      """
      WITH family AS (SELECT unnest(?::text::oid[]) AS id), facts (fact) AS (
        SELECT ROW(id, relfilenode, relreplident, relrowsecurity, relforcerowsecurity)::text
          FROM family JOIN pg_catalog.pg_class ON oid = id
        UNION ALL SELECT ROW(id, attnum, field.xmin)::text
          FROM family JOIN pg_catalog.pg_attribute field ON attrelid = id
        UNION ALL SELECT ROW(id, inhrelid, link.xmin)::text
          FROM family JOIN pg_catalog.pg_inherits link ON inhparent = id
        UNION ALL SELECT ROW(oid, xmin)::text FROM pg_catalog.pg_enum
        UNION ALL SELECT ROW(oid, ARRAY(
            SELECT field.xmin FROM pg_catalog.pg_attribute field WHERE attrelid = oid ORDER BY attnum))::text
          FROM pg_catalog.pg_class WHERE relkind = 'c'
        UNION ALL SELECT ROW(current_setting('IntervalStyle'), current_setting('lc_monetary'), ?::text)::text)
      SELECT sum(hashtextextended(fact COLLATE "C", 0)) FROM facts""";

  /** What a type's own text can look like. */
  private record KeyType(String name, String sql, Pattern texts) {}

  private final Set<String> withRows = new HashSet<>();
  private final String family;
  private final List<KeyType> types = new ArrayList<>();

  PostgresLoggedTable(Statement statement, ChangeLog.Table table) throws SQLException {
    List<List<String>> members = Sql.rows(statement, FAMILY, table.sql());
    family = members.stream().map(List::getFirst).collect(Collectors.joining(",", "{", "}"));
    for (List<String> member : members) {
      requireLogged(member.get(1), member.get(2), member.get(3), member.get(4));
      if (member.get(2).equals("r")) {
        withRows.add(member.getFirst());
      }
    }
    for (Column column : table.key()) {
      List<String> lacking = Sql.column(statement, WITHOUT_IDENTITY, family, column.name());
      if (!lacking.isEmpty()) {
        throw ChangeLog.refusal(
            """
            the log of %s would lack '%s'. The id's columns must not be generated, and must be in \
            the primary key or another REPLICA IDENTITY"""
                .formatted(lacking.getFirst(), column.name()));
      }
      List<String> type = Sql.row(statement, TYPE, table.sql(), column.name());
      if (table.key().size() > 1 && type.get(2).equals("f")) {
        throw ChangeLog.refusalOfNulls(column);
      }
      types.add(
          new KeyType(type.get(0), type.get(1), Pattern.compile(textsOf(column, type.get(0)))));
    }
    if (statement.getConnection().getMetaData().getDatabaseMajorVersion()
        >= REFUSES_GENERATED_IDENTITY) {
      refuseGeneratedIdentity(statement);
    }
  }

  private void refuseGeneratedIdentity(Statement statement) throws SQLException {
    List<List<String>> generated = Sql.rows(statement, GENERATED_IN_IDENTITY, family);
    if (!generated.isEmpty()) {
      throw ChangeLog.refusal(
          """
          the generated column '%s' is in the REPLICA IDENTITY of %s, so the server would refuse \
          updates of a published table. Use an index without it as the identity"""
              .formatted(generated.getFirst().get(0), generated.getFirst().get(1)));
    }
  }

  /** The oids of all its tables, as an array's text. */
  String family() {
    return family;
  }

  /** The oids of those that hold rows themselves. */
  Set<String> withRows() {
    return withRows;
  }

  /** A digest, which also covers {@code more}. */
  String definition(Statement statement, String more) throws SQLException {
    return Sql.row(statement, DEFINITION, family, more).getFirst();
  }

  /** Takes a key in the words of the log. */
  List<String> asInRows(List<String> key) {
    return IntStream.range(0, key.size())
        .mapToObj(
            at ->
                switch (types.get(at).name) {
                  case "bpchar" -> key.get(at).replaceFirst(" +\\z", "");
                  case "bytea" -> key.get(at).replace("\\x", "");
                  default -> key.get(at);
                })
        .toList();
  }

  boolean canHold(List<String> key) {
    return IntStream.range(0, key.size())
        .allMatch(at -> types.get(at).texts.matcher(key.get(at)).matches());
  }

  String sqlFor(List<List<String>> keys) {
    return keys.stream()
        .map(
            key ->
                IntStream.range(0, key.size())
                    .mapToObj(at -> literal(types.get(at), key.get(at)))
                    .collect(Collectors.joining(", ", "(", ")")))
        .collect(Collectors.joining(", ", "(VALUES ", ")"));
  }

  /** With an E, the literal means the same under any {@code standard_conforming_strings}. */
  private static String literal(KeyType type, String text) {
    String input = type.name.equals("bytea") ? "\\x" + text : text;
    return "CAST(E'%s' AS %s)".formatted(input.replace("\\", "\\\\").replace("'", "''"), type.sql);
  }

  private static void requireLogged(String name, String kind, String persistence, String method) {
    String flaw =
        switch (kind) {
          case "r" ->
              !persistence.equals("p")
                  ? "unlogged"
                  : method.equals("heap") ? "" : "stored by " + method;
          case "p" -> "";
          case "v", "m" -> "a view";
          case "f" -> "a foreign table";
          default -> "no table";
        };
    if (!flaw.isEmpty()) {
      throw ChangeLog.refusal(
          "%s is %s, so the log does not show its changes".formatted(name, flaw));
    }
  }

  private static String textsOf(Column column, String type) {
    return switch (type) {
      case "text", "varchar", "bpchar", "citext", "enum" -> "(?s).*";
      case "int2", "int4", "int8" -> "0|-?[1-9][0-9]*";
      case "numeric" -> "-?([0-9]+(\\.[0-9]+)?|Infinity)|NaN";
      case "uuid" -> "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}";
      case "bytea" -> "(?:[0-9a-f]{2})*+";
      case "date", "timestamp" -> "[0-9]{4,}-[0-9]{2}-[0-9]{2}( [0-9:.]+)?( BC)?|-?infinity";
      default -> throw ChangeLog.refusalOfType(column, type);
    };
  }
}
