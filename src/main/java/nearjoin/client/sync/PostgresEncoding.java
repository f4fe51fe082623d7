package nearjoin.client.sync;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.Optional;

/** Which text a database in an older encoding can send as UTF-8. */
final class PostgresEncoding {
  private static final String UNTRANSLATABLE = "22P05";

  /** The well-formed byte sequences of the Unicode standard's table 3-7. */
  private static final String UTF_8 =
      """
      ^(?:[\\x01-\\x7f]|[\\xc2-\\xdf]T|\\xe0[\\xa0-\\xbf]T|[\\xe1-\\xec\\xee\\xef]TT|\\xed[\\x80-\\x9f]T\
      |\\xf0[\\x90-\\xbf]TT|[\\xf1-\\xf3]TTT|\\xf4[\\x80-\\x8f]TT)*$"""
          .replace("T", "[\\x80-\\xbf]");

  private PostgresEncoding() {}

  /** A regular expression in SQL, which goes byte by byte. Empty if there is nothing to check. */
  static Optional<String> validText(Statement statement) throws SQLException {
    String encoding;
    boolean singleBytes;
    try (ResultSet found =
        statement.executeQuery(
            "SELECT getdatabaseencoding(), pg_encoding_max_length(pg_char_to_encoding(getdatabaseencoding())) = 1")) {
      found.next();
      encoding = found.getString(1);
      singleBytes = found.getBoolean(2);
    }
    if (encoding.equals("SQL_ASCII")) {
      return Optional.of(literal(UTF_8));
    }
    String undefined = singleBytes ? undefinedBytes(statement) : "";
    return undefined.isEmpty() ? Optional.empty() : Optional.of(literal("^[^" + undefined + "]*$"));
  }

  /** The server is asked, since its tables need not be Java's. */
  private static String undefinedBytes(Statement statement) throws SQLException {
    Connection connection = statement.getConnection();
    Savepoint before = connection.setSavepoint();
    StringBuilder undefined = new StringBuilder();
    for (int code = 0x80; code <= 0xff; code++) {
      try {
        statement.execute("SELECT chr(" + code + ")");
      } catch (SQLException e) {
        if (!UNTRANSLATABLE.equals(e.getSQLState())) {
          throw e;
        }
        connection.rollback(before);
        undefined.append("\\x").append(Integer.toHexString(code));
      }
    }
    return undefined.toString();
  }

  private static String literal(String pattern) {
    return "E'" + pattern.replace("\\", "\\\\") + "'";
  }
}
