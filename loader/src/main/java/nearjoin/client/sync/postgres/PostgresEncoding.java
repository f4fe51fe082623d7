package nearjoin.client.sync.postgres;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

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

  /**
   * Turns the SQL for some text into that for whether it can be sent. Empty if all can.
   *
   * @param query gives the rows that will be sent
   */
  static Optional<UnaryOperator<String>> test(Statement statement, String query)
      throws SQLException {
    String encoding;
    boolean singleBytes;
    try (ResultSet found =
        statement.executeQuery(
            "SELECT getdatabaseencoding(), pg_encoding_max_length(pg_char_to_encoding(getdatabaseencoding())) = 1")) {
      found.next();
      encoding = found.getString(1);
      singleBytes = found.getBoolean(2);
    }
    if (encoding.equals("UTF8")) {
      return Optional.empty();
    } else if (encoding.equals("SQL_ASCII")) {
      return Optional.of(text -> text + " ~ " + literal(UTF_8));
    }
    List<String> suspects =
        singleBytes
            ? IntStream.rangeClosed(0x80, 0xff).mapToObj(Integer::toHexString).toList()
            : suspectsIn(statement, query);
    List<String> undefined = undefinedAmong(statement, suspects);
    return undefined.isEmpty()
        ? Optional.empty()
        : Optional.of(
            text -> "translate(%s, (SELECT %s), '') = %1$s".formatted(text, textOf(undefined)));
  }

  /**
   * An EUC encoding has too many characters to ask about, so these are the ones that the rows use,
   * as bytes in hexadecimal. Listing them is slow, and needless if the rows convert as they are.
   */
  private static List<String> suspectsIn(Statement statement, String query) throws SQLException {
    String rows = " FROM (" + query + ") wanted";
    List<String> used = new ArrayList<>();
    if (!converts(statement, "SELECT count(convert_to(wanted::text, 'UTF8'))" + rows)) {
      try (ResultSet letters =
          statement.executeQuery(
              "SELECT DISTINCT encode(convert_to(letter, getdatabaseencoding()), 'hex')"
                  + rows
                  + ", unnest(string_to_array(wanted::text, NULL)) letter WHERE octet_length(letter) > 1")) {
        while (letters.next()) {
          used.add(letters.getString(1));
        }
      }
    }
    return used;
  }

  /** The server is asked, since its tables need not be Java's. */
  private static List<String> undefinedAmong(Statement statement, List<String> letters)
      throws SQLException {
    if (letters.isEmpty() || converts(statement, "SELECT " + textOf(letters))) {
      return List.of();
    } else if (letters.size() == 1) {
      return letters;
    }
    int half = letters.size() / 2;
    List<String> undefined = new ArrayList<>(undefinedAmong(statement, letters.subList(0, half)));
    undefined.addAll(undefinedAmong(statement, letters.subList(half, letters.size())));
    return undefined;
  }

  private static boolean converts(Statement statement, String query) throws SQLException {
    Connection connection = statement.getConnection();
    Savepoint before = connection.setSavepoint();
    boolean converts = true;
    try {
      statement.execute(query);
    } catch (SQLException e) {
      if (!UNTRANSLATABLE.equals(e.getSQLState())) {
        throw e;
      }
      connection.rollback(before);
      converts = false;
    }
    connection.releaseSavepoint(before);
    return converts;
  }

  private static String textOf(List<String> letters) {
    return "convert_from(decode('%s', 'hex'), getdatabaseencoding())"
        .formatted(String.join("", letters));
  }

  private static String literal(String pattern) {
    return "E'" + pattern.replace("\\", "\\\\") + "'";
  }
}
