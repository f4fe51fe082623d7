package nearjoin.client.sync;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import nearjoin.client.sync.SourceTable.Relation;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * The zone in which PostgreSQL writes instants, and turns them into days.
 *
 * <p>The driver always puts this machine's zone in place of the database's, which the session then
 * cannot see. So it is looked up where it was set. Only a superuser can read the server's files; if
 * it is not found, the rows must be the same in every zone, or the operator has to name it.
 */
final class PostgresZone {
  private static final String OF_ROLE_OR_DATABASE =
      """
      SELECT split_part(setting, '=', 2) FROM pg_db_role_setting, unnest(setconfig) AS setting
      WHERE setting ILIKE 'timezone=%'
        AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
      ORDER BY setrole DESC, setdatabase DESC LIMIT 1""";

  /** The server's command line would override its files. Without either, the zone is GMT. */
  private static final String OF_SERVER =
      """
      SELECT coalesce(
        (SELECT setting FROM pg_file_settings WHERE name ILIKE 'timezone' ORDER BY seqno DESC LIMIT 1),
        'GMT')
      WHERE pg_read_file('postmaster.opts') !~* '[^_]timezone='""";

  private static final String IF_PLAIN_TABLE =
      "SELECT 1 FROM pg_class WHERE oid = to_regclass(?) AND relkind IN ('r', 'p', 'm')";

  /** In hours east. Every instant falls on different days in the first two. */
  private static final List<String> FAR_APART = List.of("-12", "14", "UTC");

  private final @Nullable String given;

  /** Null stands for the database's own. */
  PostgresZone(@Nullable String zone) {
    given = zone == null ? null : setting(zone);
  }

  /**
   * Sets the transaction's zone, or throws if it matters and is unknown.
   *
   * @param relation null if a policy may choose its rows
   */
  void set(Statement statement, @Nullable Relation relation, List<Column> columns, String query)
      throws SQLException {
    Optional<String> zone = given != null ? Optional.of(given) : ofDatabase(statement);
    if (zone.isPresent()) {
      use(statement, zone.get());
    } else if (mayMatter(statement, relation, columns)) {
      Set<Optional<String>> digests = new HashSet<>();
      for (String trial : FAR_APART) {
        use(statement, trial);
        digests.add(value(statement, "SELECT sum(hashtext(line::text)) FROM (" + query + ") line"));
      }
      if (digests.size() > 1) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            """
            These rows depend on the time zone, and this user cannot see the database's, so nothing \
            was changed. Give it with --zone; `SHOW timezone` in psql names it.""");
      }
    }
  }

  /** PostgreSQL reads {@code +01:00} and {@code UTC+1} as POSIX does, as one hour west. */
  private static String setting(String zone) {
    if (zone.contains("/")
        || !zone.matches(".*[0-9].*")
        || ZoneId.getAvailableZoneIds().contains(zone)) {
      return zone;
    }
    try {
      if (ZoneId.of(zone.toUpperCase(Locale.ROOT)).normalized() instanceof ZoneOffset offset) {
        return "INTERVAL '%d minutes'".formatted(offset.getTotalSeconds() / 60);
      }
    } catch (DateTimeException e) {
      throw notAZone(zone);
    }
    throw notAZone(zone);
  }

  private static NearjoinException notAZone(String zone) {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        "--zone is a name such as Europe/Paris, or an offset such as +01:00; found '"
            + zone
            + "'.");
  }

  private static Optional<String> ofDatabase(Statement statement) throws SQLException {
    Optional<String> zone = value(statement, OF_ROLE_OR_DATABASE);
    return zone.isEmpty() && value(statement, "SHOW is_superuser").equals(Optional.of("on"))
        ? value(statement, OF_SERVER)
        : zone;
  }

  /** A table's types show whether it holds instants. A view or a query can hide them. */
  private static boolean mayMatter(
      Statement statement, @Nullable Relation relation, List<Column> columns) throws SQLException {
    return !(relation instanceof SourceTable.Table)
        || value(statement, IF_PLAIN_TABLE, relation.toFrom(statement)).isEmpty()
        || columns.stream().anyMatch(PostgresZone::mayHoldInstants);
  }

  private static boolean mayHoldInstants(Column column) {
    return switch (column.type()) {
      case Types.ARRAY, Types.STRUCT, Types.DISTINCT, Types.OTHER ->
          !column.typeName().matches("_?(jsonb?|uuid|text|varchar|int[248])");
      default -> column.typeName().equals("timestamptz");
    };
  }

  private static void use(Statement statement, String zone) throws SQLException {
    var _ = value(statement, "SELECT set_config('TimeZone', ?, true)", zone);
  }

  private static Optional<String> value(Statement statement, String query) throws SQLException {
    return first(statement.executeQuery(query));
  }

  private static Optional<String> value(Statement statement, String query, String parameter)
      throws SQLException {
    try (PreparedStatement prepared = statement.getConnection().prepareStatement(query)) {
      prepared.setString(1, parameter);
      return first(prepared.executeQuery());
    }
  }

  private static Optional<String> first(ResultSet results) throws SQLException {
    try (results) {
      return results.next() ? Optional.ofNullable(results.getString(1)) : Optional.empty();
    }
  }
}
