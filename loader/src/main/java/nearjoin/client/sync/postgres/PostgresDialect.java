package nearjoin.client.sync.postgres;

import com.fasterxml.jackson.databind.util.RawValue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import nearjoin.client.sync.jdbc.ChangeLog;
import nearjoin.client.sync.jdbc.Column;
import nearjoin.client.sync.jdbc.Dialect;
import nearjoin.client.sync.jdbc.From;
import nearjoin.client.sync.jdbc.ServerUrl;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.Columns.Numbers;
import org.jspecify.annotations.Nullable;

/** PostgreSQL. */
public final class PostgresDialect implements Dialect {
  public static final String SCHEME = "jdbc:postgresql:";

  /** Settings with a dot are an application's own, on which its policies and views may rest. */
  private static final Pattern CHOOSING_SETTING =
      Pattern.compile("(?i)(search[_-]path|role|\\w+\\.\\w+)=(\\\\.|\\S)*");

  private static final Pattern CAPITALS = Pattern.compile("[A-Z]+");

  /**
   * Otherwise the driver has no cursors, makes its own text of values, or leaves named statements
   * in a session that a pool shares. The last one counts.
   */
  private static final String FIXED_OPTIONS =
      "preferQueryMode=extended&binaryTransfer=false&prepareThreshold=0";

  /** With its schema, since a built-in type may have the same name, and as it is now. */
  private static final String ROW_TYPE =
      "SELECT identity FROM pg_catalog.pg_identify_object('pg_catalog.pg_class'::regclass, ?::regclass, 0)";

  /** The classes of SQLSTATE for a function that is forbidden, missing or not supported. */
  private static final String DENIED_OR_UNKNOWN = "(42|0A).*";

  private final ServerUrl url;
  private final PostgresOptions options;
  private final boolean trustFunctions;
  private final PostgresZone zone;
  private final PostgresDateStyle dateStyle;
  private final AtomicInteger slotTries = new AtomicInteger();

  public PostgresDialect(ServerUrl url, PostgresOptions options, boolean trustFunctions) {
    this.url = url;
    this.options = options;
    this.trustFunctions = trustFunctions;
    PostgresSettings settings = new PostgresSettings(url);
    zone = new PostgresZone(settings, options.zone());
    dateStyle = new PostgresDateStyle(settings);
  }

  /** The URL's options override these properties. */
  @Override
  public Session connect(Properties login, boolean again) throws SQLException {
    for (ServerUrl.Option option : url.options("ssl|sslmode")) {
      if (!option.name().matches("ssl|sslmode")) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            "PostgreSQL's driver would ignore '%s'. Write it in small letters."
                .formatted(option.name()));
      }
    }
    login.setProperty("ApplicationName", "nearjoin sync");
    login.setProperty("loginTimeout", Integer.toString(CONNECT_SECONDS));
    login.setProperty("socketTimeout", Integer.toString(SILENCE_SECONDS));
    if (url.leavesThisMachine()) {
      login.setProperty("sslmode", "verify-full");
      Path ownRoots = Path.of(System.getProperty("user.home"), ".postgresql", "root.crt");
      if (!url.hasOption("sslmode|sslrootcert|sslcert") && Files.notExists(ownRoots)) {
        login.setProperty("sslfactory", "org.postgresql.ssl.DefaultJavaSSLFactory");
      }
    }
    String fixed = url.text() + (url.text().contains("?") ? "&" : "?") + FIXED_OPTIONS;
    return Dialect.sessionOf(DriverManager.getConnection(fixed, login));
  }

  @Override
  public String address() {
    return url.text();
  }

  /** Of the settings in the option {@code options}, only some choose the tables or rows. */
  @Override
  public List<String> identity() {
    List<String> parts =
        new ArrayList<>(url.keeping("(pg)?(host|port|dbname)|service|currentSchema"));
    CHOOSING_SETTING
        .matcher(url.option("options").orElse(""))
        .results()
        .forEach(setting -> parts.add(setting.group()));
    return parts;
  }

  /** A standby has its primary's identifier, so a failover changes nothing. */
  @Override
  public List<String> origin(Statement statement) throws SQLException {
    Savepoint before = statement.getConnection().setSavepoint();
    try (ResultSet cluster =
        statement.executeQuery("SELECT system_identifier FROM pg_catalog.pg_control_system()")) {
      cluster.next();
      return url.origin(List.of(cluster.getString(1)));
    } catch (SQLException e) {
      if (!String.valueOf(e.getSQLState()).matches(DENIED_OR_UNKNOWN)) {
        throw e;
      }
      statement.getConnection().rollback(before);
      return url.origin(List.of());
    }
  }

  @Override
  public void prepare(Statement statement) throws SQLException {
    // One snapshot for the checks of the zone and the encoding, and for each query of a function.
    statement.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    if (!options.rowSecurity()) {
      // As pg_dump does: a query then fails where a policy would hide rows from it.
      statement.execute("SET LOCAL row_security = off");
    }
    // One setting could hide warnings, and the other have an index give a random part of its rows.
    statement.execute(
        "SET LOCAL client_min_messages = warning; SET LOCAL gin_fuzzy_search_limit = 0");
    dateStyle.restoreOrder(statement);
  }

  /** The server folds only the letters of ASCII. */
  @Override
  public String word(Statement statement, String name) throws SQLException {
    return Dialect.quoted(
        statement,
        CAPITALS.matcher(name).replaceAll(found -> found.group().toLowerCase(Locale.ROOT)));
  }

  @Override
  public String chooseTable(Statement statement, String asSpelt, String unquoted)
      throws SQLException {
    String find = "SELECT to_regclass(?)";
    if (PostgresSettings.value(statement, find, asSpelt).isEmpty()) {
      return unquoted;
    } else if (PostgresSettings.value(statement, find, unquoted).isEmpty()) {
      return asSpelt;
    }
    throw new NearjoinException(
        ErrorCode.BAD_INPUT,
        "Both %s and %s exist, so nothing was changed. Give --table one of them, with its quotes."
            .formatted(asSpelt, unquoted));
  }

  /** A refill that is under way would spoil the reading. Planning the query waits for its locks. */
  @Override
  public void awaitTables(Statement statement, From from) throws SQLException {
    statement.execute("SELECT FROM " + from.sql() + " source LIMIT 0");
    statement.getConnection().rollback();
    prepare(statement);
  }

  @Override
  public Reading judge(Statement statement, From from) throws SQLException {
    return PostgresCatalog.judge(
        statement, from, isComputed(statement, from), options, trustFunctions);
  }

  /**
   * Whether a query, a view or a policy makes the rows, and so may rest on settings or functions.
   */
  private boolean isComputed(Statement statement, From from) throws SQLException {
    return options.rowSecurity() || !PostgresCatalog.isPlainTable(statement, from);
  }

  /**
   * A table's row type needs no right to the columns that will be left out. Nor would a statement
   * that is only prepared, but the driver always names that.
   */
  @Override
  public List<Column> describe(Statement statement, From from) throws SQLException {
    if (from.isQuery()) {
      return Dialect.super.describe(statement, from);
    }
    String type = PostgresSettings.value(statement, ROW_TYPE, from.sql()).orElse(from.sql());
    String all = "SELECT (NULL::%s).* FROM %s source WHERE false".formatted(type, from.sql());
    try (ResultSet none = statement.executeQuery(all)) {
      return Column.allOf(none.getMetaData());
    }
  }

  /** Columns go by their places, since a query may give two of them one name. */
  @Override
  public Selection select(Statement statement, From from, List<Column> all, List<Column> wanted)
      throws SQLException {
    String tail =
        " FROM %s source (%s)".formatted(from.sql(), list(all, PostgresDialect::alias))
            + from.where(all.stream().map(PostgresDialect::alias).toList());
    String plain = "SELECT " + list(wanted, PostgresDialect::alias) + tail;
    boolean computed = isComputed(statement, from);
    zone.set(statement, computed, wanted, plain);
    if (computed) {
      dateStyle.requireSameRowsInIso(statement, plain);
    }

    Optional<UnaryOperator<String>> valid = PostgresEncoding.test(statement, plain);
    if (valid.isEmpty()) {
      return new Selection(plain);
    }
    // One value that the server cannot turn into UTF-8 would end the query. So it stays there, and
    // a last column has a 0 in its place.
    Function<Column, String> isValid =
        column ->
            "coalesce(%s, true)"
                .formatted(valid.get().apply(alias(column) + "::text COLLATE \"C\""));
    String sql =
        "SELECT %s, array_to_string(ARRAY[%s]::int[], '')%s"
            .formatted(
                list(
                    wanted,
                    it -> "CASE WHEN %s THEN %s END".formatted(isValid.apply(it), alias(it))),
                list(wanted, isValid),
                tail);
    return new Selection(sql, getter -> unlessInvalid(getter, wanted.size() + 1));
  }

  @Override
  public ChangeLog changeLog(Statement statement, ChangeLog.Table table) throws SQLException {
    if (options.rowSecurity()) {
      throw ChangeLog.refusal("a policy can hide or show a row without any change to it");
    }
    return new PostgresLog(statement, table, zone.known(statement).orElse(""), slotTries);
  }

  @Override
  public Getter getter(Column column) {
    return switch (column.typeName()) {
      // Nested, so that its keys are not taken for values.
      case "json", "jsonb" -> fromText(RawValue::new);
      case "bool" -> fromText("t"::equals);
      case "_bytea" -> (_, _) -> Unreadable.BYTES;
      case String type when PostgresShapes.TYPES.contains(type) ->
          fromText(text -> PostgresShapes.toWkt(type, text));
      default -> column.type() == Types.ARRAY ? this::array : Dialect.super.getter(column);
    };
  }

  private static Getter unlessInvalid(Getter getter, int flagsColumn) {
    return (row, at) ->
        row.getString(flagsColumn).charAt(at - 1) == '0'
            ? Unreadable.BAD_TEXT
            : getter.get(row, at);
  }

  private static Getter fromText(Function<String, Object> converter) {
    return (row, column) -> {
      String text = row.getString(column);
      return text == null ? null : converter.apply(text);
    };
  }

  private @Nullable Object array(ResultSet row, int column) throws SQLException {
    Array array = row.getArray(column);
    if (array == null) {
      return null;
    }
    Column element = new Column(0, "", array.getBaseType(), array.getBaseTypeName());
    List<@Nullable Object> elements = new ArrayList<>();
    try (ResultSet each = array.getResultSet()) {
      // The elements of an array of several dimensions are arrays.
      boolean nested = each.next() && each.getMetaData().getColumnType(2) == Types.ARRAY;
      Getter getter = nested ? this::array : getter(element);
      for (boolean more = each.getRow() > 0; more; more = each.next()) {
        Object value = getter.get(each, 2);
        if (value instanceof Unreadable) {
          return value;
        }
        elements.add(value instanceof Numbers(Object plain) ? plain : value);
      }
    }
    return element.holdsFractions() ? new Numbers(elements) : elements;
  }

  private static String alias(Column column) {
    return "c" + column.place();
  }

  private static String list(List<Column> columns, Function<Column, String> sql) {
    return columns.stream().map(sql).collect(Collectors.joining(", "));
  }
}
