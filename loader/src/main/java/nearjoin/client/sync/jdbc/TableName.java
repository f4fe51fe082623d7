package nearjoin.client.sync.jdbc;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns what an operator gave as {@code --table} into SQL. */
public final class TableName {
  /** What stands between two dots, in any database's quotes or in none. */
  private static final Pattern PART =
      Pattern.compile(
          "\\G(?:^|\\.)(?:(?<quoted>\"(?:[^\"]|\"\")++\"|`(?:[^`]|``)++`|\\[[^]]+])(?=\\.|\\z)|(?<bare>[^.]*))");

  /** Every database takes these without quotes. */
  private static final Pattern ASCII_WORD = Pattern.compile("[A-Za-z][A-Za-z0-9_]*");

  /** Most take these too, but an operator may also have left out the quotes that they need. */
  private static final Pattern WORD = Pattern.compile("[\\p{L}_][\\p{L}\\p{M}\\p{N}_$]*");

  private TableName() {}

  public static String toSql(String name, Dialect dialect, Statement statement)
      throws SQLException {
    String asSpelt = spell(name, ASCII_WORD, dialect, statement);
    String unquoted = spell(name, WORD, dialect, statement);
    return asSpelt.equals(unquoted) ? asSpelt : dialect.chooseTable(statement, asSpelt, unquoted);
  }

  /** The schema, if any, and the table that {@link #toSql} has named. */
  public static List<String> partsOf(String sql) {
    List<String> parts = new ArrayList<>();
    for (Matcher part = PART.matcher(sql); part.find(); ) {
      parts.add(
          part.group("bare") == null ? withoutQuotes(part.group("quoted")) : part.group("bare"));
    }
    return parts;
  }

  /** Words are read as SQL reads them without quotes, and other parts letter by letter. */
  private static String spell(String name, Pattern words, Dialect dialect, Statement statement)
      throws SQLException {
    StringJoiner sql = new StringJoiner(".");
    for (Matcher part = PART.matcher(name); part.find(); ) {
      String bare = part.group("bare");
      if (bare == null) {
        sql.add(Dialect.quoted(statement, withoutQuotes(part.group("quoted"))));
      } else if (words.matcher(bare).matches()) {
        sql.add(dialect.word(statement, bare));
      } else {
        sql.add(Dialect.quoted(statement, bare));
      }
    }
    return sql.toString();
  }

  private static String withoutQuotes(String part) {
    String closing = part.substring(part.length() - 1);
    return part.substring(1, part.length() - 1).replace(closing + closing, closing);
  }
}
