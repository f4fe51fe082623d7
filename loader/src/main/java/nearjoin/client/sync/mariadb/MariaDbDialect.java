package nearjoin.client.sync.mariadb;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.client.sync.jdbc.ChangeLog;
import nearjoin.client.sync.jdbc.Column;
import nearjoin.client.sync.jdbc.Dialect;
import nearjoin.client.sync.jdbc.From;
import nearjoin.client.sync.jdbc.ServerUrl;
import nearjoin.client.sync.jdbc.SuppliedDriver;
import nearjoin.client.sync.jdbc.Warnings;

/**
 * MariaDB or MySQL, through version 2 or 3 of MariaDB's driver, or through MySQL's. Each ignores
 * the options of the others, and lets the URL's override the properties.
 *
 * @param trustFunctions whether the operator says that no stored function's recursion is cut
 */
public record MariaDbDialect(ServerUrl url, SuppliedDriver driver, boolean trustFunctions)
    implements Dialect {
  public static final String SCHEMES = "(?s)jdbc:(mariadb|mysql)(\\+srv)?:.*";

  @Override
  public Session connect(Properties login, boolean again) throws SQLException {
    askForTls(MariaDbTls.of(url), login);
    // Version 3.4 of MariaDB's driver would have timestamps written in this machine's zone.
    login.setProperty("forceConnectionTimeZoneToSession", "false");
    // Every driver would add to the server's sql_mode.
    login.setProperty("jdbcCompliantTruncation", "false");
    // MySQL's driver would decode each column itself, with Java's nearest character set.
    login.setProperty("characterSetResults", "UTF-8");
    login.setProperty("connectTimeout", Integer.toString(CONNECT_SECONDS * 1000));
    login.setProperty("socketTimeout", Integer.toString(SILENCE_SECONDS * 1000));
    MariaDbSession first = open(login);
    if (first.closeIfUsed()) {
      // The first session to name a time zone reads it from tables. The server then keeps it.
      return open(login);
    }
    return first;
  }

  private MariaDbSession open(Properties login) throws SQLException {
    return new MariaDbSession(driver.get().connect(url.text(), login), trustFunctions);
  }

  @Override
  public String address() {
    return url.text();
  }

  @Override
  public List<String> identity() {
    return url.keeping("database|dbname|host|port|localSocket|pipe|initSql");
  }

  /** Only MySQL has an id for its data. */
  @Override
  public List<String> origin(Statement statement) throws SQLException {
    SortedMap<String, String> variables = new TreeMap<>();
    try (ResultSet found =
        statement.executeQuery(
            "SHOW VARIABLES WHERE Variable_name IN ('server_uuid', 'hostname', 'datadir')")) {
      while (found.next()) {
        variables.put(found.getString(1), found.getString(2));
      }
    }
    String id = variables.get("server_uuid");
    return url.origin(id == null ? List.copyOf(variables.values()) : List.of(id));
  }

  @Override
  public void prepare(Statement statement) throws SQLException {
    MariaDbWarnings.prepare(statement);
    // The server's default might show the rows of a transaction that is halfway through.
    statement.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    // MariaDB's driver takes Connection.setReadOnly only as a hint for choosing a replica.
    statement.execute("START TRANSACTION READ ONLY");
  }

  @Override
  public ChangeLog changeLog(Statement statement, ChangeLog.Table table) throws SQLException {
    return new Binlog(statement, table, new BinlogConnector(url, table.login().get()));
  }

  /** Asked before the last row, a driver would read the rest into memory. */
  @Override
  public void heedRow(ResultSet rows, Warnings warnings) {}

  @Override
  public void heedQuery(Statement statement, ResultSet rows, Warnings warnings)
      throws SQLException {
    MariaDbWarnings.heed(statement.getConnection(), warnings);
  }

  /** Without a limit of its own, the server's {@code sql_select_limit} cuts it short in silence. */
  @Override
  public Selection select(Statement statement, From from, List<Column> all, List<Column> wanted)
      throws SQLException {
    Selection plain = Dialect.super.select(statement, from, all, wanted);
    return new Selection(plain.sql() + " LIMIT " + Long.MAX_VALUE);
  }

  /**
   * The drivers make their text from Java's dates and numbers, and so 1950-06-00 becomes May 31.
   */
  @Override
  public String expression(Column column, String reference) {
    if (holdsShapes(column)) {
      return "ST_AsText(" + reference + ")";
    } else if (column.holdsText() || column.holdsBytes()) {
      return reference;
    }
    return "CAST(" + reference + (column.holdsBits() ? " + 0" : "") + " AS CHAR)";
  }

  /** MySQL's driver reads all rows at once under any other size. */
  @Override
  public int fetchSize(int rows) throws SQLException {
    return driver.get().getClass().getName().startsWith("com.mysql.") ? Integer.MIN_VALUE : 1;
  }

  @Override
  public Getter getter(Column column) {
    if (holdsShapes(column)) {
      return ResultSet::getString;
    }
    Getter plain = Dialect.super.getter(column);
    if (column.typeName().matches("(VAR)?BINARY")) {
      // A subquery that the server stores gives a bare NULL this type.
      return (row, at) -> row.getBytes(at) == null ? null : plain.get(row, at);
    }
    return column.holdsText()
        ? (row, at) ->
            Dialect.wasMended(row.getString(at), row, at) ? Unreadable.BAD_TEXT : plain.get(row, at)
        : plain;
  }

  private static boolean holdsShapes(Column column) {
    return column.typeName().matches("GEOM(ETRY)?(COLLECTION)?|(MULTI)?(POINT|LINESTRING|POLYGON)");
  }

  /** Says what the URL asks for in the words of every driver. */
  private static void askForTls(MariaDbTls tls, Properties login) {
    if (tls == MariaDbTls.DISABLED || tls == MariaDbTls.PREFERRED) {
      return;
    }
    login.setProperty("useSsl", "true");
    login.setProperty("sslMode", tls.name());
    if (tls == MariaDbTls.VERIFY_CA) {
      login.setProperty("disableSslHostnameVerification", "true");
    } else if (tls == MariaDbTls.REQUIRED) {
      login.setProperty("trustServerCertificate", "true");
    }
  }
}
