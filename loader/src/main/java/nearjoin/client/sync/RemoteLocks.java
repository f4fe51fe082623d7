package nearjoin.client.sync;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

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

  private final ScheduledExecutorService watch = Executors.newSingleThreadScheduledExecutor();
  private final SourceTable source;
  private final Connection connection;
  private boolean lacksOne;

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
      lockUnscanned(statement);
      abortOnStall(limitMillis, progress);
    }
  }

  /** Ends the locks. The commit reaches the remote servers, and fails if one has let go. */
  boolean wereKept() {
    try {
      connection.commit();
      return !lacksOne;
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
   * A join with a table that looked empty never asks for its other side. Reading a row also locks
   * what a remote view's functions read, but may be slow without the source's conditions. A query
   * for no row still locks all the tables that the view names.
   */
  private void lockUnscanned(Statement statement) throws SQLException {
    for (String table : PostgresCatalog.lockableTables(statement)) {
      String none = "SELECT FROM " + table + " LIMIT 0";
      if (timesOut(statement, "SELECT FROM " + table + " LIMIT 1")) {
        lacksOne |= !isSentWhole(statement, none) || timesOut(statement, none);
      }
    }
  }

  /** Another failure is no matter, since the user may read a table only through a view. */
  private boolean timesOut(Statement statement, String query) throws SQLException {
    Savepoint before = connection.setSavepoint();
    try {
      statement.execute(query);
      connection.releaseSavepoint(before);
      return false;
    } catch (SQLException e) {
      connection.rollback(before);
      return TIMED_OUT.equals(e.getSQLState());
    }
  }

  /** Under a local limit of no row, the remote server would never be asked. */
  private static boolean isSentWhole(Statement statement, String query) throws SQLException {
    return PostgresSettings.value(statement, "EXPLAIN " + query)
        .orElse("")
        .startsWith("Foreign Scan");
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
