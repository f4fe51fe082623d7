package nearjoin.client.sync.mariadb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.client.sync.jdbc.ChangeLog;
import nearjoin.client.sync.jdbc.Column;
import nearjoin.client.sync.jdbc.Sql;

/**
 * The id's columns in a {@link BinlogTable}: from the log's values to text, and from text to SQL.
 */
final class BinlogKey {

  private static final Pattern ONE_CODE_EACH = Pattern.compile("utf.*|ucs2|latin1");

  /** Some character sets give the other signs of ASCII to letters of their own. */
  private static final Pattern PLAIN_TEXT = Pattern.compile("[-\\w ./]*");

  private static final Map<String, Integer> INTEGER_BITS =
      Map.of("tinyint", 8, "smallint", 16, "mediumint", 24, "int", 32, "bigint", 64);

  /** The kinds of key, each with what its text can look like. */
  private enum Kind {
    INTEGER("0|-?[1-9][0-9]{0,19}"),
    DECIMAL("-?[0-9]+(\\.[0-9]+)?"),
    DATE("[0-9]{4}-[0-9]{2}-[0-9]{2}"),
    BYTES("(?:[0-9a-f]{2})*+"),
    TEXT("(?s).*");

    final Pattern texts;

    Kind(String texts) {
      this.texts = Pattern.compile(texts);
    }
  }

  /**
   * One of the id's columns.
   *
   * @param place among all columns from 0, the invisible ones too
   * @param unsignedBits the width of an unsigned integer, or else 0
   * @param fixedBytes the width of a {@code BINARY}, whose last zeros the log leaves out, or else 0
   */
  private record KeyColumn(
      int place, Kind kind, int unsignedBits, int fixedBytes, String charset, String collation) {}

  private final Statement statement;
  private final List<KeyColumn> key = new ArrayList<>();

  /** By character set, once the log has had a key in it. */
  private final Map<String, List<String>> withSeveralCodes = new HashMap<>();

  BinlogKey(Statement statement) {
    this.statement = statement;
  }

  void add(Column column, List<String> facts) {
    key.add(keyColumn(column, facts));
  }

  List<Integer> places() {
    return key.stream().map(KeyColumn::place).toList();
  }

  /** The text that a query gives for a value of the log, in the key's column of this number. */
  String textOf(int at, Object value) throws SQLException {
    KeyColumn column = key.get(at);
    return switch (value) {
      case BigDecimal number -> number.toPlainString();
      case Number number when column.unsignedBits > 0 ->
          Long.toUnsignedString(number.longValue() & (-1L >>> (Long.SIZE - column.unsignedBits)));
      case byte[] bytes when column.kind == Kind.TEXT ->
          learnCodes(column, decode(bytes, column.charset));
      case byte[] bytes ->
          HexFormat.of().formatHex(Arrays.copyOf(bytes, Math.max(bytes.length, column.fixedBytes)));
      default -> value.toString();
    };
  }

  /** A text that several codes give may be the key of more rows than its look-up finds. */
  boolean canHold(List<String> texts) {
    return allMatch(
        texts,
        (column, text) ->
            column.kind.texts.matcher(text).matches()
                && withSeveralCodes.getOrDefault(column.charset, List.of()).stream()
                    .noneMatch(text::contains));
  }

  String sqlFor(List<List<String>> keys) {
    return keys.stream()
        .map(
            texts ->
                IntStream.range(0, key.size())
                    .mapToObj(at -> literal(key.get(at), texts.get(at)))
                    .collect(Collectors.joining(", ", "(", ")")))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private boolean allMatch(List<String> texts, BiPredicate<KeyColumn, String> test) {
    return IntStream.range(0, key.size()).allMatch(at -> test.test(key.get(at), texts.get(at)));
  }

  private static boolean hasOneCode(KeyColumn column, String text) {
    return column.kind != Kind.TEXT
        || ONE_CODE_EACH.matcher(column.charset).matches()
        || PLAIN_TEXT.matcher(text).matches();
  }

  /** Tries each code of one or two bytes, and those of three that EUC begins with 8F. */
  private String learnCodes(KeyColumn column, String text) throws SQLException {
    if (!hasOneCode(column, text) && !withSeveralCodes.containsKey(column.charset)) {
      String starts =
          "SELECT '' code UNION ALL " + codes("", 0x80) + " UNION ALL " + codes("8F", 0xA1);
      withSeveralCodes.put(
          column.charset,
          Sql.column(statement, queryOfSeveralCodes(column.charset, starts, codes("", 0))));
    }
    return text;
  }

  /**
   * The characters whose text, in a character set, leads back to another code than they came from.
   */
  private static String queryOfSeveralCodes(String charset, String starts, String ends) {
    return """
      SELECT DISTINCT CONVERT(letter USING utf8mb4) COLLATE utf8mb4_bin FROM (
        SELECT code, CONVERT(UNHEX(code) USING %1$s) letter FROM (
          SELECT CONCAT(a.code, b.code) code FROM (%2$s) a, (%3$s) b) codes) letters
      WHERE HEX(letter) = code AND CHAR_LENGTH(CONVERT(letter USING utf8mb4)) = 1
        AND HEX(CONVERT(CONVERT(letter USING utf8mb4) USING %1$s)) <> code"""
        .formatted(charset, starts, ends);
  }

  private static String codes(String start, int firstByte) {
    return IntStream.range(firstByte, 256)
        .mapToObj(it -> "SELECT '%s%02X' code".formatted(start, it))
        .collect(Collectors.joining(" UNION ALL "));
  }

  /** The server decodes what is not UTF-8, since its tables need not be Java's. */
  private String decode(byte[] bytes, String charset) throws SQLException {
    String text = new String(bytes, UTF_8);
    if (charset.startsWith("utf8")
        || (charset.matches("ascii|latin.|cp125.") && text.matches("\\p{ASCII}*"))) {
      return text;
    }
    return Sql.row(statement, "SELECT CONVERT(%s USING utf8mb4)".formatted(string(charset, bytes)))
        .getFirst();
  }

  private static String literal(KeyColumn column, String text) {
    return switch (column.kind) {
      case INTEGER, DECIMAL -> text;
      case DATE -> "'" + text + "'";
      case BYTES -> "x'" + text + "'";
      case TEXT ->
          "CONVERT(%s USING %s) COLLATE %s"
              .formatted(string("utf8mb4", text.getBytes(UTF_8)), column.charset, column.collation);
    };
  }

  /** In hexadecimal, it means the same under any {@code sql_mode}. */
  private static String string(String charset, byte[] bytes) {
    return "_" + charset + " x'" + HexFormat.of().formatHex(bytes) + "'";
  }

  private static KeyColumn keyColumn(Column column, List<String> facts) {
    String type = facts.get(2);
    String declared = facts.get(3);
    if (declared.contains("zerofill")) {
      throw ChangeLog.refusalOfType(column, declared);
    }
    Kind kind =
        switch (type) {
          case "decimal" -> Kind.DECIMAL;
          case "date" -> Kind.DATE;
          case "binary", "varbinary" -> Kind.BYTES;
          case "char", "varchar", "tinytext", "text" -> Kind.TEXT;
          case String other when INTEGER_BITS.containsKey(other) -> Kind.INTEGER;
          default -> throw ChangeLog.refusalOfType(column, type);
        };
    return new KeyColumn(
        Integer.parseInt(facts.get(1)) - 1,
        kind,
        declared.contains("unsigned") ? INTEGER_BITS.getOrDefault(type, 0) : 0,
        type.equals("binary") ? Integer.parseInt(facts.get(6)) : 0,
        facts.get(4),
        facts.get(5));
  }
}
