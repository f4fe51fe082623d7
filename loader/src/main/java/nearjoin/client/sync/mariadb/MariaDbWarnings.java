package nearjoin.client.sync.mariadb;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Set;
import nearjoin.client.sync.jdbc.Warnings;

/**
 * The warnings of MariaDB and MySQL. The server is asked for them, since the drivers leave out
 * their levels, and do not say if the server's list was full.
 */
final class MariaDbWarnings {
  /** More than a record can hold, so a longer list is a row that is named and skipped. */
  private static final int LIST_BYTES = 16 << 20;

  private static final int MOST_WARNINGS = 65_535;

  /**
   * These come with the result that the query asks for, whatever the server's limits: a cast of
   * what does not fit (1292, 1411), a division by zero (1365), and deprecated syntax.
   */
  private static final Set<Integer> HARMLESS =
      Set.of(1292, 1411, 1365, 1287, 1681, 3719, 3720, 3778);

  private static final Map<Integer, String> LIMITS =
      Map.of(
          1260, "Raise group_concat_max_len, as with ?sessionVariables= in the URL.",
          1301, "Raise the server's max_allowed_packet.",
          1931,
              "Raise the limit, as with ?sessionVariables=max_recursive_iterations=N in the URL.");

  private MariaDbWarnings() {}

  /**
   * Makes room for long values, and for warnings. MySQL lets only administrators lengthen its list
   * of those, so that part is in a comment that only MariaDB runs.
   */
  static void prepare(Statement statement) throws SQLException {
    statement.execute(
        """
        SET SESSION sql_notes = 0,
          group_concat_max_len = CAST(GREATEST(@@group_concat_max_len, %d) AS UNSIGNED)
          /*M! , max_error_count = %d */"""
            .formatted(LIST_BYTES, MOST_WARNINGS));
  }

  /** Call it before the result is closed: MySQL's driver then sends a statement that ends them. */
  static void heed(Connection connection, Warnings warnings) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      long listed = 0;
      String last = "";
      try (ResultSet each = statement.executeQuery("SHOW WARNINGS")) {
        for (; each.next(); listed++) {
          last = each.getString("Message");
          if (!each.getString("Level").equals("Note")) {
            heed(each.getInt("Code"), last, warnings);
          }
        }
      }
      try (ResultSet count = statement.executeQuery("SHOW COUNT(*) WARNINGS")) {
        if (count.next() && count.getLong(1) > listed) {
          warnings.refuse(
              "unlisted",
              "The server lists only %d of %d warnings. %s"
                  .formatted(listed, count.getLong(1), last)
                  .strip());
        }
      }
    }
  }

  private static void heed(int number, String message, Warnings warnings) {
    String code = Integer.toString(number);
    String remedy = LIMITS.get(number);
    if (HARMLESS.contains(number)) {
      warnings.note(code, message);
    } else if (remedy != null) {
      warnings.refuse(code, message, remedy);
    } else {
      warnings.refuse(code, message);
    }
  }
}
