package nearjoin.client.sync.postgres;

import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * PostgreSQL's {@code DateStyle} has two halves: the order in which a date is read from text, and
 * the style in which it is written. The driver discards both where a role or database sets them.
 * The order can be put back. The style cannot, since the driver hangs up on any but ISO.
 */
record PostgresDateStyle(PostgresSettings settings) {
  private static final String NAME = "DateStyle";
  private static final String DATA_EXCEPTION = "22";

  /** From this version on, the server tells the driver of a setting only after the last command. */
  private static final int REPORTS_LATE = 14;

  /** Comes before the query is parsed. An order from the server's files is still in force. */
  void restoreOrder(Statement statement) throws SQLException {
    if (settings.ofUrl(NAME).flatMap(PostgresDateStyle::order).isEmpty()) {
      Optional<String> order =
          settings.ofRoleOrDatabase(statement, NAME).flatMap(PostgresDateStyle::order);
      if (order.isPresent()) {
        PostgresSettings.set(statement, NAME, "ISO, " + order.get());
      }
    }
  }

  /** Throws if the query turns dates into text, and may get other rows in the database's style. */
  void requireSameRowsInIso(Statement statement, String query) throws SQLException {
    List<String> styles = otherStyles(statement);
    if (styles.isEmpty()) {
      return;
    }
    if (statement.getConnection().getMetaData().getDatabaseMajorVersion() < REPORTS_LATE
        || differsFromIso(statement, query, styles)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          """
          These rows may depend on the database's DateStyle, %s, and its driver allows only ISO, so \
          nothing was changed. Turn dates into text with to_char. If ISO is right, say so in the URL \
          with ?options=-c%%20datestyle=ISO."""
              .formatted(styles.size() == 1 ? styles.getFirst() : "which this user cannot see"));
    }
  }

  private static boolean differsFromIso(Statement statement, String query, List<String> styles)
      throws SQLException {
    String iso = PostgresSettings.value(statement, "SHOW " + NAME).orElseThrow();
    Optional<String> inIso = digest(statement, query, iso, iso);
    for (String style : styles) {
      Savepoint before = statement.getConnection().setSavepoint();
      try {
        if (!digest(statement, query, iso.replace("ISO", style), iso).equals(inIso)) {
          return true;
        }
      } catch (SQLException e) {
        if (!String.valueOf(e.getSQLState()).startsWith(DATA_EXCEPTION)) {
          throw e;
        }
        // A query that fails in a style has no other rows there.
        statement.getConnection().rollback(before);
      }
    }
    return false;
  }

  /** Those besides ISO that the database may have. Only a superuser sees the server's files. */
  private List<String> otherStyles(Statement statement) throws SQLException {
    Optional<String> stated = settings.ofUrl(NAME);
    if (stated.isEmpty()) {
      stated = settings.ofRoleOrDatabase(statement, NAME);
    }
    Optional<String> style = stated.flatMap(PostgresDateStyle::style);
    if (style.isEmpty()) {
      style = settings.ofServer(statement, NAME).flatMap(PostgresDateStyle::style);
    }
    return style
        .map(name -> name.equals("ISO") ? List.<String>of() : List.of(name))
        .orElse(List.of("GERMAN", "SQL", "POSTGRES"));
  }

  /**
   * All rows are made in the trial's style, and only then written in ISO. So typed dates come out
   * alike, even within ranges.
   */
  private static Optional<String> digest(
      Statement statement, String query, String trial, String iso) throws SQLException {
    boolean hasRows =
        statement.execute(
            """
            SET LOCAL DateStyle = '%s'; DISCARD PLANS;
            WITH line AS MATERIALIZED (%s)
            SELECT sum(hashtext(to_json(line)::text)) FROM line
            WHERE (SELECT set_config('DateStyle', '%s', true) || count(*) FROM line) IS NOT NULL;
            SET LOCAL DateStyle = '%s'"""
                .formatted(trial, query, iso, iso));
    while (!hasRows && statement.getUpdateCount() >= 0) {
      hasRows = statement.getMoreResults();
    }
    return PostgresSettings.first(statement.getResultSet());
  }

  /** The words are those of the server's {@code check_datestyle}. */
  private static Optional<String> order(String setting) {
    List<String> words = words(setting);
    if (words.contains("YMD")) {
      return Optional.of("YMD");
    } else if (words.stream().anyMatch(word -> word.matches("MDY|US|NONEURO.*"))) {
      return Optional.of("MDY");
    }
    return Optional.of("DMY")
        .filter(_ -> words.stream().anyMatch(word -> word.matches("DMY|EURO.*|GERMAN")));
  }

  private static Optional<String> style(String setting) {
    return words(setting).stream()
        .map(word -> word.replaceFirst("^POSTGRES.*", "POSTGRES"))
        .filter(word -> word.matches("ISO|SQL|POSTGRES|GERMAN"))
        .findFirst();
  }

  private static List<String> words(String setting) {
    return Arrays.asList(setting.toUpperCase(Locale.ROOT).split("\\W+"));
  }
}
