package nearjoin.client.sync.postgres;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;
import java.util.regex.Pattern;
import nearjoin.client.sync.jdbc.ServerUrl;

/**
 * The driver sets {@code TimeZone} and {@code DateStyle} as it connects, and the session then
 * cannot see what they would have been. So they are looked up where they were set. Each place
 * overrides those that follow it here.
 */
record PostgresSettings(ServerUrl url) {
  private static final String OF_ROLE_OR_DATABASE =
      """
      SELECT split_part(setting, '=', 2) FROM pg_catalog.pg_db_role_setting, unnest(setconfig) AS setting
      WHERE split_part(setting, '=', 1) ILIKE ?
        AND setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))
        AND setrole IN (0, (SELECT oid FROM pg_catalog.pg_roles WHERE rolname = session_user))
      ORDER BY setrole DESC, setdatabase DESC LIMIT 1""";

  /** The server's command line would override its files. */
  private static final String OF_SERVER =
      """
      SELECT coalesce(
        (SELECT setting FROM pg_file_settings WHERE name ILIKE wanted ORDER BY seqno DESC LIMIT 1), boot_val)
      FROM CAST(? AS text) AS wanted JOIN pg_settings ON name ILIKE wanted
      WHERE pg_read_file('postmaster.opts') !~* ('[^_]' || wanted || '=')""";

  Optional<String> ofUrl(String name) {
    return Pattern.compile("(?i)(?:-c\\s*|--)" + name + "=((?:\\\\.|\\S)*+)")
        .matcher(url.option("options").orElse(""))
        .results()
        .map(setting -> setting.group(1).replaceAll("\\\\(.)", "$1"))
        .reduce((_, last) -> last);
  }

  Optional<String> ofRoleOrDatabase(Statement statement, String name) throws SQLException {
    return value(statement, OF_ROLE_OR_DATABASE, name);
  }

  /** Only a superuser can read the server's files. */
  Optional<String> ofServer(Statement statement, String name) throws SQLException {
    return value(statement, "SHOW is_superuser").equals(Optional.of("on"))
        ? value(statement, OF_SERVER, name)
        : Optional.empty();
  }

  /** For this transaction. A function's cached plan holds dates as they were first read. */
  static void set(Statement statement, String name, String value) throws SQLException {
    var _ = value(statement, "SELECT set_config('" + name + "', ?, true)", value);
    statement.execute("DISCARD PLANS");
  }

  static Optional<String> value(Statement statement, String query) throws SQLException {
    return first(statement.executeQuery(query));
  }

  static Optional<String> value(Statement statement, String query, String parameter)
      throws SQLException {
    try (PreparedStatement prepared = statement.getConnection().prepareStatement(query)) {
      prepared.setString(1, parameter);
      return first(prepared.executeQuery());
    }
  }

  static Optional<String> first(ResultSet results) throws SQLException {
    try (results) {
      return results.next() ? Optional.ofNullable(results.getString(1)) : Optional.empty();
    }
  }
}
