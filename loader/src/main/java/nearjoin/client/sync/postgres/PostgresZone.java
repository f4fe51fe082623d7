package nearjoin.client.sync.postgres;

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
import nearjoin.client.sync.jdbc.Column;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * The zone in which PostgreSQL writes instants, and turns them into days.
 *
 * <p>The driver always puts this machine's zone in its place. If it cannot be looked up, the rows
 * must be the same in every zone, or the operator has to name it.
 */
final class PostgresZone {
  private static final String NAME = "TimeZone";

  /** In hours east. Every instant falls on different days in the first two. */
  private static final List<String> FAR_APART = List.of("-12", "14", "UTC");

  private final PostgresSettings settings;
  private final @Nullable String given;

  /** Null stands for the database's own. */
  PostgresZone(PostgresSettings settings, @Nullable String zone) {
    this.settings = settings;
    given = zone == null ? null : setting(zone);
  }

  /**
   * Sets the transaction's zone, or throws if it matters and is unknown.
   *
   * @param computed false for a plain table, whose types show whether it holds instants
   */
  void set(Statement statement, boolean computed, List<Column> columns, String query)
      throws SQLException {
    Optional<String> zone = known(statement);
    if (zone.isPresent()) {
      PostgresSettings.set(statement, NAME, zone.get());
    } else if (computed || columns.stream().anyMatch(PostgresZone::mayHoldInstants)) {
      Set<Optional<String>> digests = new HashSet<>();
      for (String trial : FAR_APART) {
        PostgresSettings.set(statement, NAME, trial);
        digests.add(
            PostgresSettings.value(
                statement, "SELECT sum(hashtext(line::text)) FROM (" + query + ") line"));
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

  Optional<String> known(Statement statement) throws SQLException {
    return given != null ? Optional.of(given) : ofDatabase(statement);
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

  private Optional<String> ofDatabase(Statement statement) throws SQLException {
    Optional<String> zone = settings.ofUrl(NAME);
    if (zone.isEmpty()) {
      zone = settings.ofRoleOrDatabase(statement, NAME);
    }
    return zone.isPresent() ? zone : settings.ofServer(statement, NAME);
  }

  private static boolean mayHoldInstants(Column column) {
    return switch (column.type()) {
      case Types.ARRAY, Types.STRUCT, Types.DISTINCT, Types.OTHER ->
          !column.typeName().matches("_?(jsonb?|uuid|text|varchar|int[248])");
      default -> column.typeName().equals("timestamptz");
    };
  }
}
