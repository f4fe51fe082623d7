package nearjoin.client.sync;

import java.util.Objects;
import java.util.stream.Stream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/** An office's own database. Not a record class, whose text form would show the password. */
public final class Database {
  private static final Pattern PASSWORD_IN_URL = Pattern.compile("(?i)password=|//[^/]*:[^/]*@");

  /**
   * How to read it.
   *
   * @param drivers jars, for a kind of database that is not built in
   * @param zone PostgreSQL only: in which instants are written, or null for the database's own
   * @param rowSecurity PostgreSQL only: whether rows that a policy hides may be taken for deleted
   */
  public record Options(List<Path> drivers, @Nullable String zone, boolean rowSecurity) {}

  private final Dialect dialect;
  private final String user;
  private final Properties login = new Properties();

  public Database(String url, @Nullable String user, @Nullable String password, Options options)
      throws IOException {
    if (PASSWORD_IN_URL.matcher(url).find()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A password in the URL shows in the list of processes. Use --user and --password-file.");
    }
    if (url.startsWith(PostgresDialect.SCHEME)) {
      dialect = new PostgresDialect(new ServerUrl(url), options.zone, options.rowSecurity);
    } else if (options.zone != null || options.rowSecurity) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "--zone and --row-security are for PostgreSQL.");
    } else if (url.startsWith(SqliteDialect.SCHEME)) {
      dialect = new SqliteDialect(url);
    } else {
      dialect = SuppliedDialect.load(new ServerUrl(url), options.drivers);
    }
    this.user = new ServerUrl(url).option("user").orElse(Objects.requireNonNullElse(user, ""));
    if (user != null) {
      login.setProperty("user", user);
    }
    if (password != null) {
      login.setProperty("password", password);
    }
  }

  Dialect dialect() {
    return dialect;
  }

  /** The user is part of it, since one name can be another table, or other rows, for each user. */
  List<String> identity() {
    return Stream.concat(dialect.identity().stream(), Stream.of(user)).toList();
  }

  Dialect.Session connect() throws SQLException {
    return dialect.connect((Properties) login.clone());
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
    dialect.prepare(statement);
    return statement;
  }
}
