package nearjoin.client.sync;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.StringJoiner;

/**
 * The rows that an office follows.
 *
 * @param idPrefix goes before each row's id. The office's records whose ids begin with it are the
 *     source's to write and delete; the others are left alone
 */
public record Source(Database database, Relation relation, String idColumn, String idPrefix) {
  /** What follows {@code SELECT * FROM}. */
  public sealed interface Relation {
    String toSql(Statement statement) throws SQLException;
  }

  /** A table or view, as {@code name} or {@code schema.name}. */
  public record Table(String name) implements Relation {
    @Override
    public String toSql(Statement statement) throws SQLException {
      StringJoiner quoted = new StringJoiner(".");
      for (String part : name.split("\\.", -1)) {
        quoted.add(statement.enquoteIdentifier(part, false));
      }
      return quoted.toString();
    }
  }

  /** As a subquery it is a single statement, which one snapshot and one cursor can serve. */
  public record Query(String select) implements Relation {
    @Override
    public String toSql(Statement statement) {
      return "(" + select.replaceFirst(";\\s*$", "") + "\n) AS source";
    }
  }
}
