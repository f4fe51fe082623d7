package nearjoin.cli.records;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import nearjoin.client.sync.Database;
import nearjoin.client.sync.SourceTable;
import nearjoin.client.sync.postgres.PostgresOptions;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The rows that {@code sync} follows. */
final class SourceOptions {
  @Option(
      names = "--database",
      paramLabel = "URL",
      description = "jdbc:postgresql://HOST:PORT/NAME, jdbc:sqlite:FILE, or one for --driver.")
  @Nullable String url;

  @Option(
      names = "--driver",
      paramLabel = "JAR",
      description = "The JDBC driver for another kind of database.")
  List<Path> drivers = List.of();

  @Option(names = "--user", paramLabel = "NAME", description = "The database user.")
  @Nullable String user;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description = "Holds that user's password on its first line.")
  @Nullable Path passwordFile;

  @Option(names = "--table", paramLabel = "NAME", description = "The table or view to follow.")
  @Nullable String table;

  @Option(names = "--query", paramLabel = "SQL", description = "Instead of --table: one SELECT.")
  @Nullable String query;

  @Option(
      names = "--follow",
      description = "Read only the rows that the database's log names. Goes on for ever, every 1m.")
  boolean follow;

  @Option(
      names = "--full-pass-every",
      paramLabel = "TIME",
      description =
          "With --follow: how often to compare the whole table all the same. Default: 7d, or see below.")
  @Nullable Duration fullPassEvery;

  @Option(
      names = "--max-age",
      paramLabel = "TIME",
      description =
          "The office counts as absent while its last whole reading is older. With --every: 3 pauses and 1h.")
  @Nullable Duration maxAge;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "PostgreSQL: write instants in this zone, not the database's.")
  @Nullable String zone;

  @Option(
      names = "--row-security",
      description = "PostgreSQL: follow only the rows that policies show.")
  boolean rowSecurity;

  @Option(
      names = "--remote-tables",
      description =
          "PostgreSQL: allow postgres_fdw's foreign tables, if they are tables at the other end.")
  boolean remoteTables;

  @Option(
      names = "--trust-remote-tables",
      description =
          "PostgreSQL: allow any foreign table, and dblink; none is refilled during a pass.")
  boolean trustRemoteTables;

  @Option(
      names = "--trust-functions",
      description =
          "Its functions are never replaced in a pass (PostgreSQL), or cut short (MariaDB).")
  boolean trustFunctions;

  @Option(
      names = "--ignore-warning",
      paramLabel = "CODE",
      description = "Take the rows for whole, though the database gives this warning.")
  List<String> ignoredWarnings = List.of();

  @Option(
      names = "--replaces",
      paramLabel = "SOURCE",
      description = "Take over this source's records, as after an edit of the query, URL or user.")
  List<String> replaces = List.of();

  @Option(
      names = "--origin",
      paramLabel = "NAME",
      description = "Your own name for the database, if its machine changes from pass to pass.")
  @Nullable String origin;

  @Mixin RowOptionsMixin rows;

  Database database() {
    if (url == null) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "A source needs a database.");
    }
    var postgres =
        new PostgresOptions(
            zone, rowSecurity, remoteTables || trustRemoteTables, trustRemoteTables);
    return new Database(
        url,
        user,
        passwordFile,
        new Database.Options(drivers, origin, ignoredWarnings, trustFunctions, postgres));
  }

  SourceTable source(@Nullable Duration pause) {
    return new SourceTable(
        database(),
        relation(),
        rows.options(false),
        maxAge == null && pause != null ? pause.multipliedBy(3).plusHours(1) : maxAge,
        follow ? new SourceTable.Following(fullPassEvery) : null,
        replaces,
        true);
  }

  private SourceTable.Relation relation() {
    if (table != null && query == null) {
      return new SourceTable.Table(table);
    }
    if (query != null && table == null) {
      return new SourceTable.Query(query);
    }
    throw new NearjoinException(ErrorCode.BAD_INPUT, "Give either --table or --query.");
  }
}
