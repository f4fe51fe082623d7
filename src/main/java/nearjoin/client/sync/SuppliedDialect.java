package nearjoin.client.sync;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.sql.Driver;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import java.util.ServiceLoader;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Any database whose JDBC driver the operator supplies. */
record SuppliedDialect(ServerUrl url, Driver driver) implements Dialect {
  static SuppliedDialect load(ServerUrl url, List<Path> jars) throws IOException {
    URL[] places = new URL[jars.size()];
    for (int i = 0; i < places.length; i++) {
      places[i] = jars.get(i).toRealPath().toUri().toURL();
    }
    ClassLoader loader = new URLClassLoader(places, ClassLoader.getPlatformClassLoader());
    for (Driver driver : ServiceLoader.load(Driver.class, loader)) {
      if (accepts(driver, url)) {
        return new SuppliedDialect(url, driver);
      }
    }
    throw new NearjoinException(
        ErrorCode.BAD_INPUT,
        """
        No driver takes this URL. A database is jdbc:postgresql://HOST:PORT/NAME or jdbc:sqlite:FILE; \
        for another kind, name its JDBC driver with --driver JAR.""");
  }

  @Override
  public Session connect(Properties login) throws SQLException {
    if (url.leavesThisMachine()
        && !url.hasOption("(use)?ssl(mode)?|encrypt")
        && !url.text().contains("tcps")) {
      verifyServer(login);
    }
    return new Session(driver.connect(url.text(), login), () -> true);
  }

  @Override
  public String address() {
    return url.text();
  }

  /** An unknown driver's option may choose the database, unless its name says otherwise. */
  @Override
  public List<String> identity() {
    return url.keeping(
        isMariaDbOrMySql()
            ? "database|dbname|host|port|localSocket|pipe|initSql"
            : "(?!user$|.*(ssl|tls|crypt|trust|cert|keystore|timeout|keepalive|fetch|retry|application)).*");
  }

  @Override
  public void prepare(Statement statement) throws SQLException {
    if (isMariaDbOrMySql()) {
      // MariaDB's driver takes Connection.setReadOnly only as a hint for choosing a replica.
      statement.execute("START TRANSACTION READ ONLY");
    }
  }

  private void verifyServer(Properties login) {
    if (!isMariaDbOrMySql()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          """
          This driver might send the records in clear text to another machine. \
          Say in the URL how it is to connect, with its option ssl, sslMode or encrypt.""");
    }
    // Version 2 of MariaDB's driver knows only the first, and then verifies by default.
    login.setProperty("useSsl", "true");
    login.setProperty("sslMode", "VERIFY_IDENTITY");
  }

  private boolean isMariaDbOrMySql() {
    return url.text().matches("jdbc:(mariadb|mysql):.*");
  }

  private static boolean accepts(Driver driver, ServerUrl url) {
    try {
      return driver.acceptsURL(url.text());
    } catch (SQLException e) {
      return false;
    }
  }
}
