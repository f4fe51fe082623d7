package nearjoin.client.sync.jdbc;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** A database of which nothing is known but that the operator supplies its JDBC driver. */
public record SuppliedDialect(ServerUrl url, SuppliedDriver driver) implements Dialect {
  private static final String TLS_OPTIONS = "(use)?ssl(mode)?|encrypt";
  private static final String ORACLE_TLS =
      "(?is)jdbc:oracle:.*(@tcps:|\\(\\s*protocol\\s*=\\s*tcps).*";

  @Override
  public Session connect(Properties login, boolean again) throws SQLException {
    if (url.leavesThisMachine() && !url.text().matches(ORACLE_TLS) && !saysHowToConnect()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          """
          This driver might send the records in clear text to another machine. Say in the URL how \
          it is to connect, with its option ssl, sslMode or encrypt, spelt as the driver spells it.""");
    }
    return Dialect.sessionOf(driver.get().connect(url.text(), login));
  }

  @Override
  public String address() {
    return url.text();
  }

  /** An unknown driver's option may choose the database, unless its name says otherwise. */
  @Override
  public List<String> identity() {
    return url.keeping(
        "(?!user$|.*(ssl|tls|crypt|trust|cert|keystore|timeout|keepalive|fetch|retry|application)).*");
  }

  /** Only the server knows in which case it stores names. */
  @Override
  public String word(Statement statement, String name) {
    return name;
  }

  @Override
  public String chooseTable(Statement statement, String asSpelt, String unquoted)
      throws SQLException {
    try {
      statement.executeQuery("SELECT 1 FROM " + asSpelt + " WHERE 1 = 0").close();
      return asSpelt;
    } catch (SQLException e) {
      if (DatabaseFailure.of(e).code() != ErrorCode.BAD_INPUT) {
        throw e;
      }
      statement.getConnection().rollback();
      return unquoted;
    }
  }

  @Override
  public boolean timesOut() {
    return false;
  }

  /**
   * Drivers ignore options that they do not know, so a wish for TLS counts only if this one does.
   */
  private boolean saysHowToConnect() throws SQLException {
    List<ServerUrl.Option> options = url.options(TLS_OPTIONS);
    if (options.stream().allMatch(ServerUrl.Option::isOff)) {
      return !options.isEmpty();
    }
    List<String> known =
        Arrays.stream(driver.get().getPropertyInfo(url.text(), new Properties()))
            .map(property -> property.name)
            .toList();
    return options.stream().allMatch(option -> known.contains(option.name()));
  }
}
