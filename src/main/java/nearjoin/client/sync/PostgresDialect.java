package nearjoin.client.sync;

import java.util.regex.Pattern;
import com.fasterxml.jackson.databind.util.RawValue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL.
 *
 * @param zone in which instants are written, or null for the database's own
 * @param rowSecurity whether rows that a policy hides may be taken for deleted
 */
record PostgresDialect(ServerUrl url, @Nullable String zone, boolean rowSecurity)
    implements Dialect {
  static final String SCHEME = "jdbc:postgresql:";

  /** Settings with a dot are an application's own, on which its policies and views may rest. */
  private static final Pattern CHOOSING_SETTING =
      Pattern.compile("(?i)(search[_-]path|role|\\w+\\.\\w+)=(\\\\.|\\S)*");

  /**
   * The driver puts this machine's zone in place of the database's, so a deed filed at midnight
   * would move to the day before. Of the server's own settings only the log's zone still shows,
   * which initdb sets alike.
   */
  private static final String SET_ZONE =
      """
      SELECT set_config('TimeZone', coalesce(
        ?,
        (SELECT split_part(setting, '=', 2) FROM pg_db_role_setting, unnest(setconfig) AS setting
         WHERE setting ILIKE 'timezone=%'
           AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
           AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
         ORDER BY setrole DESC, setdatabase DESC LIMIT 1),
        current_setting('log_timezone')), true)""";

  @Override
  public Session connect(Properties login) throws SQLException {
    login.setProperty("ApplicationName", "nearjoin sync");
    login.setProperty("loginTimeout", "30");
    login.setProperty("socketTimeout", "600");
    if (url.leavesThisMachine() && !url.hasOption("sslmode")) {
      login.setProperty("sslmode", "verify-full");
      Path ownRoots = Path.of(System.getProperty("user.home"), ".postgresql", "root.crt");
      if (!url.hasOption("sslrootcert|sslcert") && Files.notExists(ownRoots)) {
        login.setProperty("sslfactory", "org.postgresql.ssl.DefaultJavaSSLFactory");
      }
    }
    return new Session(DriverManager.getConnection(url.text(), login), () -> true);
  }

  @Override
  public String address() {
    return url.text();
  }

  /** Of the settings in the option {@code options}, only some choose the tables or rows. */
  @Override
  public List<String> identity() {
    List<String> parts =
        new ArrayList<>(url.keeping("(pg)?(host|port|dbname)|service|currentSchema"));
    CHOOSING_SETTING
        .matcher(url.option("options").orElse(""))
        .results()
        .forEach(setting -> parts.add(setting.group()));
    return parts;
  }

  @Override
  public void prepare(Statement statement) throws SQLException {
    if (!rowSecurity) {
      // As pg_dump does: a query then fails where a policy would hide rows from it.
      statement.execute("SET LOCAL row_security = off");
    }
    try (PreparedStatement setZone = statement.getConnection().prepareStatement(SET_ZONE)) {
      setZone.setString(1, zone);
      setZone.execute();
    }
  }

  @Override
  public Getter getter(int type, String typeName) {
    return switch (typeName) {
      // Nested, so that its keys are not taken for values.
      case "json", "jsonb" -> fromText(RawValue::new);
      case "bool" -> fromText("t"::equals);
      default ->
          type == Types.ARRAY ? PostgresDialect::elements : Dialect.super.getter(type, typeName);
    };
  }

  private static Getter fromText(Function<String, Object> converter) {
    return (row, column) -> {
      String text = row.getString(column);
      return text == null ? null : converter.apply(text);
    };
  }

  private static @Nullable Object elements(ResultSet row, int column) throws SQLException {
    Array array = row.getArray(column);
    if (array == null) {
      return null;
    }
    List<@Nullable String> elements = new ArrayList<>();
    try (ResultSet each = array.getResultSet()) {
      while (each.next()) {
        elements.add(each.getString(2));
      }
    }
    return elements;
  }
}
