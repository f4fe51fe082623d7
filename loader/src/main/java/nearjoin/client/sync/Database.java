package nearjoin.client.sync;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import nearjoin.client.sync.jdbc.DatabaseFailure;
import nearjoin.client.sync.jdbc.Dialect;
import nearjoin.client.sync.jdbc.ServerUrl;
import nearjoin.client.sync.jdbc.SuppliedDialect;
import nearjoin.client.sync.jdbc.SuppliedDriver;
import nearjoin.client.sync.jdbc.Warnings;
import nearjoin.client.sync.mariadb.MariaDbDialect;
import nearjoin.client.sync.postgres.PostgresDialect;
import nearjoin.client.sync.postgres.PostgresOptions;
import nearjoin.client.sync.postgres.PostgresSlot;
import nearjoin.client.sync.sqlite.SqliteDialect;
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
   * @param origin the operator's name for it, in place of what it says of itself
   * @param ignoredWarnings the codes of those that the operator has found to be harmless
   * @param trustFunctions whether the operator vouches for the functions that the source calls
   */
  public record Options(
      List<Path> drivers,
      @Nullable String origin,
      List<String> ignoredWarnings,
      boolean trustFunctions,
      PostgresOptions postgres) {}

  private final ServerUrl server;
  private final Dialect dialect;
  private final @Nullable String user;
  private final String userInEffect;
  private final @Nullable Path passwordFile;
  private final Options options;
  private @Nullable String password;

  /** It touches neither the database nor any file, so every failure of those is a pass's. */
  public Database(String url, @Nullable String user, @Nullable Path passwordFile, Options options) {
    if (PASSWORD_IN_URL.matcher(url).find()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A password in the URL shows in the list of processes. Use --user and --password-file.");
    }
    server = new ServerUrl(url);
    if (url.startsWith(PostgresDialect.SCHEME)) {
      dialect = new PostgresDialect(server, options.postgres, options.trustFunctions);
    } else if (!options.postgres.equals(PostgresOptions.NONE)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "--zone, --row-security and the options for remote tables are for PostgreSQL.");
    } else if (url.matches(MariaDbDialect.SCHEMES)) {
      dialect =
          new MariaDbDialect(
              server, new SuppliedDriver(server, options.drivers), options.trustFunctions);
    } else if (options.trustFunctions) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "--trust-functions is for PostgreSQL and MariaDB.");
    } else if (url.startsWith(SqliteDialect.SCHEME)) {
      dialect = new SqliteDialect(url);
    } else {
      dialect = new SuppliedDialect(server, new SuppliedDriver(server, options.drivers));
    }
    this.user = user;
    this.passwordFile = passwordFile;
    this.options = options;
    userInEffect = server.option("user").orElse(Objects.requireNonNullElse(user, ""));
  }

  Dialect dialect() {
    return dialect;
  }

  Options options() {
    return options;
  }

  Warnings newWarnings() {
    return new Warnings(options.ignoredWarnings);
  }

  /** The user is part of it, since one name can be another table, or other rows, for each user. */
  List<String> identity() {
    return Stream.concat(dialect.identity().stream(), Stream.of(userInEffect)).toList();
  }

  List<String> origin(Statement statement) throws SQLException {
    return options.origin == null ? dialect.origin(statement) : List.of(options.origin);
  }

  /** Whether a clone of this machine would find a database of its own, under the same origin. */
  boolean isKnownByMachine() {
    return options.origin == null
        && (dialect instanceof SqliteDialect || server.leadsToThisMachine());
  }

  Dialect.Session connect(boolean again) throws SQLException, InterruptedException {
    return dialect.connect(login(), again);
  }

  /** Drops a replication slot and its publication, and returns what the operator should know. */
  public List<String> dropSlot(String slot) throws InterruptedException {
    if (!(dialect instanceof PostgresDialect)) {
      throw new NearjoinException(ErrorCode.NOT_FOUND, "Only PostgreSQL has replication slots.");
    }
    try (Dialect.Session session = connect(false);
        Statement statement = session.connection().createStatement()) {
      return new PostgresSlot(statement, slot).drop();
    } catch (SQLException e) {
      throw DatabaseFailure.of(e);
    }
  }

  Properties login() {
    Properties login = new Properties();
    if (user != null) {
      login.setProperty("user", user);
    }
    if (passwordFile != null) {
      login.setProperty("password", passwordIn(passwordFile));
    }
    return login;
  }

  /**
   * A statement in a read-only transaction. PostgreSQL's driver reads a whole result into memory
   * unless auto-commit is off.
   */
  Statement beginReading(Connection connection) throws SQLException {
    connection.setReadOnly(true);
    connection.setAutoCommit(false);
    Statement statement = connection.createStatement();
    // A limit in the URL would pass for deleted rows.
    statement.setMaxRows(0);
    dialect.prepare(statement);
    return statement;
  }

  /** It is read only once, since it may be a pipe. */
  private synchronized String passwordIn(Path file) {
    try {
      if (password == null) {
        password = Files.readString(file).lines().findFirst().orElse("");
      }
      return password;
    } catch (IOException e) {
      throw DatabaseFailure.unreadable(file, e);
    }
  }
}
