package nearjoin.client.sync.jdbc;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Questions with short answers, such as those about a database's settings and definitions. */
public final class Sql {
  private Sql() {}

  /** Each row's values as text, which is empty for null. */
  public static List<List<String>> rows(Statement statement, String query, String... parameters)
      throws SQLException {
    if (parameters.length == 0) {
      return texts(statement.executeQuery(query));
    }
    try (PreparedStatement prepared = prepare(statement, query, parameters)) {
      return texts(prepared.executeQuery());
    }
  }

  /** For a query that always gives a row. */
  public static List<String> row(Statement statement, String query, String... parameters)
      throws SQLException {
    return rows(statement, query, parameters).getFirst();
  }

  public static List<String> column(Statement statement, String query, String... parameters)
      throws SQLException {
    return rows(statement, query, parameters).stream().map(List::getFirst).toList();
  }

  /** Without the limit on rows that the URL may set. */
  public static PreparedStatement prepare(Statement statement, String query, String... parameters)
      throws SQLException {
    PreparedStatement prepared = statement.getConnection().prepareStatement(query);
    prepared.setMaxRows(0);
    for (int at = 0; at < parameters.length; at++) {
      prepared.setString(at + 1, parameters[at]);
    }
    return prepared;
  }

  private static List<List<String>> texts(ResultSet results) throws SQLException {
    try (results) {
      List<List<String>> rows = new ArrayList<>();
      int width = results.getMetaData().getColumnCount();
      while (results.next()) {
        List<String> row = new ArrayList<>();
        for (int at = 1; at <= width; at++) {
          row.add(Objects.requireNonNullElse(results.getString(at), ""));
        }
        rows.add(row);
      }
      return rows;
    }
  }
}
