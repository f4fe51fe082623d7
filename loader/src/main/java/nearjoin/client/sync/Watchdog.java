package nearjoin.client.sync;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives up on a reading that makes no progress. JDBC's own timeouts are optional for a driver, so
 * the reading has a thread of its own, which can be left behind.
 */
final class Watchdog {
  private static final System.Logger LOG = System.getLogger(Watchdog.class.getName());
  private static final int LOOKS_IN_A_LIMIT = 10;

  private volatile Duration limit;
  private volatile @Nullable Connection connection;

  Watchdog(Duration limit) {
    this.limit = limit;
  }

  /** A longer timeout that the URL has given the connection holds here too. */
  void guard(Connection opened) {
    connection = opened;
    try {
      limit = Duration.ofMillis(Math.max(limit.toMillis(), opened.getNetworkTimeout()));
    } catch (SQLException | AbstractMethodError unsupported) {
      LOG.log(System.Logger.Level.DEBUG, "The driver names no timeout", unsupported);
    }
  }

  <T> T watch(Callable<T> reading, LongSupplier progress)
      throws SQLException, InterruptedException {
    FutureTask<T> task = new FutureTask<>(reading);
    Thread.ofPlatform().name("sync-reader").daemon().start(task);
    long seen = progress.getAsLong();
    try {
      for (int quietLooks = 0; quietLooks < LOOKS_IN_A_LIMIT; ) {
        try {
          return task.get(limit.toMillis() / LOOKS_IN_A_LIMIT, TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
          long now = progress.getAsLong();
          quietLooks = now == seen ? quietLooks + 1 : 0;
          seen = now;
        }
      }
      throw new SQLTimeoutException("It sent no row for " + limit.toSeconds() + " s.");
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case SQLException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        case Error failure -> throw failure;
        case null, default -> throw new IllegalStateException(e);
      }
    } finally {
      if (task.cancel(true)) {
        Thread.ofPlatform().daemon().start(this::abort);
      }
    }
  }

  private void abort() {
    Connection stuck = connection;
    try {
      if (stuck != null) {
        stuck.abort(Runnable::run);
      }
    } catch (SQLException | AbstractMethodError unsupported) {
      LOG.log(System.Logger.Level.DEBUG, "The driver cannot abort", unsupported);
    }
  }
}
