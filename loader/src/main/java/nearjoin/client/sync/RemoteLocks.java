package nearjoin.client.sync;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import nearjoin.client.sync.jdbc.From;
import nearjoin.client.sync.jdbc.Sql;
import nearjoin.client.sync.postgres.PostgresCatalog;
import nearjoin.common.error.NearjoinException;

/**
 * Keeps a source's foreign tables from being refilled under a reading. {@code postgres_fdw} takes
 * its remote snapshot before its remote locks, so a table that is truncated in between looks empty.
 * A second connection therefore runs the query first, and keeps its locks until the reading ends.
 *
 * <p>A refill may then wait for this connection, and the reading for that refill. No server sees
 * that deadlock, so the locks are given up if the reading stalls.
 */
final class RemoteLocks implements AutoCloseable {
  static final String NOT_KEPT =
      """
      Each time, a remote table may have been refilled as it was read, so nothing was changed. \
      If none was, let this user's remote transactions stay idle for a pass, or add --trust-remote-tables.""";

  private static final System.Logger LOG = System.getLogger(RemoteLocks.class.getName());
  private static final Duration SLACK = Duration.ofSeconds(2);
  private static final String TIMED_OUT = "57014";

  /** The column is undefined, or the right to it is lacking. */
  private static final Set<String> NO_ADDRESS = Set.of("42703", "42501");

  /** What a remote foreign table of most wrappers gives as each row's address. */
  private static final String NOWHERE = "(4294967295,0)";

  private final ScheduledExecutorService watch = Executors.newSingleThreadScheduledExecutor();
  private final SourceTable source;
  private final Connection connection;
  private final Set<String> locked = new HashSet<>();

  RemoteLocks(SourceTable source) throws SQLException, InterruptedException {
    this.source = source;
    connection = source.database().connect(false).connection();
  }

  /** {@code progress} moves while the reading that follows gets rows. */
  void take(LongSupplier progress) throws SQLException {
    try (Statement statement = source.database().beginReading(connection)) {
      From from = source.from(statement);
      source.database().dialect().awaitTables(statement, from);
      if (!PostgresCatalog.mayReadLockableTables(statement, from)) {
        connection.rollback();
        return;
      }
      statement.execute("SET LOCAL idle_in_transaction_session_timeout = 0");
      Duration pause = longestPause(statement, from);
      if (pause.compareTo(SLACK) > 0) {
        // That may have been the wait for a lock.
        pause = longestPause(statement, from);
      }
      long limitMillis = pause.multipliedBy(2).plus(SLACK).toMillis();
      statement.execute("SET LOCAL statement_timeout = " + limitMillis);
      lockEach(statement);
      abortOnStall(limitMillis, progress);
    }
  }

  /** Ends the locks. The commit reaches the remote servers, and fails if one has let go. */
  boolean wereKeptOn(Set<String> tables) {
    try {
      connection.commit();
      return locked.containsAll(tables);
    } catch (SQLException e) {
      LOG.log(System.Logger.Level.DEBUG, "The remote locks were lost", e);
      return false;
    }
  }

  @Override
  public void close() throws SQLException {
    watch.close();
    connection.close();
  }

  private Duration longestPause(Statement statement, From from) throws SQLException {
    long longest = 0;
    long last = System.nanoTime();
    try (Rows rows = new Rows(statement, source, from)) {
      for (boolean more = true; more; last = System.nanoTime()) {
        more = rows.next();
        longest = Math.max(longest, System.nanoTime() - last);
      }
    }
    return Duration.ofNanos(longest);
  }

  /**
   * A join with a table that looked empty never asks for its other side, so each is read here. Only
   * a stored row has an address. A remote view may get its rows in ways that hold no lock.
   */
  private void lockEach(Statement statement) throws SQLException {
    for (String table : PostgresCatalog.lockableTables(statement)) {
      Savepoint before = connection.setSavepoint();
      try {
        if (Sql.column(statement, "SELECT ctid FROM " + table + " LIMIT 1").contains(NOWHERE)) {
          throw notKnownAsTable(table);
        }
        connection.releaseSavepoint(before);
        locked.add(table);
      } catch (SQLException e) {
        if (NO_ADDRESS.contains(String.valueOf(e.getSQLState()))) {
          throw notKnownAsTable(table);
        } else if (!TIMED_OUT.equals(e.getSQLState())) {
          throw e;
        }
        connection.rollback(before);
      }
    }
  }

  private static NearjoinException notKnownAsTable(String table) {
    return PostgresCatalog.unguarded(
        "reads the foreign table %s, which is no plain table at the other end, or is closed to this user"
            .formatted(table));
  }

  private void abortOnStall(long millis, LongSupplier progress) {
    AtomicLong seen = new AtomicLong(progress.getAsLong());
    Runnable look =
        () -> {
          long now = progress.getAsLong();
          try {
            if (seen.getAndSet(now) == now) {
              connection.abort(Runnable::run);
            }
          } catch (SQLException e) {
            LOG.log(System.Logger.Level.WARNING, "The remote locks cannot be given up", e);
          }
        };
    var _ = watch.scheduleWithFixedDelay(look, millis, millis, TimeUnit.MILLISECONDS);
  }
}
