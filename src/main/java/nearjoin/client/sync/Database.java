package nearjoin.client.sync;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import java.util.regex.Pattern;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;

/** An office's own database. Not a record class, whose text form would show the password. */
public final class Database {
  private static final String POSTGRESQL = "jdbc:postgresql:";
  private static final String SQLITE = "jdbc:sqlite:";
  private static final Pattern PASSWORD_IN_URL = Pattern.compile("(?i)password=|//[^/]*:[^/]*@");

  private final String url;
  private final Properties properties = new Properties();

  public Database(String url, @Nullable String user, @Nullable String password) {
    if (PASSWORD_IN_URL.matcher(url).find()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A password in the URL shows in the list of processes. Use --user and --password-file.");
    }
    if (url.startsWith(POSTGRESQL)) {
      properties.setProperty("ApplicationName", "nearjoin sync");
      properties.setProperty("loginTimeout", "30");
      properties.setProperty("socketTimeout", "600");
    } else if (url.startsWith(SQLITE)) {
      // Otherwise a mistyped path would make a new, empty database.
      SQLiteConfig readOnly = new SQLiteConfig();
      readOnly.setReadOnly(true);
      properties.putAll(readOnly.toProperties());
    } else {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A database is " + POSTGRESQL + "//HOST:PORT/NAME or " + SQLITE + "FILE.");
    }
    if (user != null) {
      properties.setProperty("user", user);
    }
    if (password != null) {
      properties.setProperty("password", password);
    }
    this.url = url;
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(url, properties);
  }

  /**
   * A statement in a read-only transaction, whose rows are streamed. PostgreSQL's driver reads a
   * whole result into memory unless auto-commit is off and a fetch size is set.
   */
  Statement beginReading(Connection connection) throws SQLException {
    connection.setReadOnly(true);
    connection.setAutoCommit(false);
    Statement statement = connection.createStatement();
    statement.setFetchSize(500);
    if (url.startsWith(POSTGRESQL)) {
      // The same instant must give the same tokens in every office.
      statement.execute("SET LOCAL TIME ZONE 'UTC'");
    }
    return statement;
  }
}
