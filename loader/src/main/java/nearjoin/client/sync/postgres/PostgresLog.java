package nearjoin.client.sync.postgres;

import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import nearjoin.client.sync.jdbc.ChangeLog;
import nearjoin.client.sync.jdbc.Column;
import nearjoin.client.sync.jdbc.OpenTransactions;
import nearjoin.client.sync.jdbc.Sql;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's write-ahead log, read through a slot.
 *
 * <p>A commit is in the log a moment before snapshots see it, or for as long as a synchronous
 * standby is away. Its row would be read as it was, and never again. Such a transaction still holds
 * its locks, so a reading waits for those of the table's writers whose commit it has met.
 *
 * <p>Whenever the log cannot be read from a position, the slot is made anew. That waits for all
 * open transactions, whose earlier changes the publication may have left out, and lets the old log
 * go.
 */
final class PostgresLog implements ChangeLog {
  private static final int OLDEST_SERVER = 13;
  private static final String TIMEOUTS = "55P03|57014";
  private static final String IN_USE = "55006";

  /** A full pass is likely to cost the server less than decoding more. */
  private static final long MOST_BYTES = 4L << 30;

  /** An asynchronous commit is flushed within so many times {@code wal_writer_delay}. */
  private static final int DELAYS_TO_FLUSH = 3;

  private static final int FLUSH_POLL_MILLIS = 10;
  private static final int FIRST_SLOT_WAIT_SECONDS = 2;
  private static final int MOST_DOUBLINGS = 7;

  /**
   * Differs after any restart or failover. A crash can undo asynchronous commits whose rows were
   * read, and a restored copy gives the log's places out again. Recovery from the crash of one
   * process shows only in that it resets the statistics.
   */
  private static final String LIFE =
      """
      SELECT concat(extract(epoch FROM pg_postmaster_start_time()), '/', extract(epoch FROM stats_reset))
      FROM pg_catalog.pg_stat_archiver""";

  private static final String SETTINGS =
      """
      SELECT current_setting('wal_level'), pg_is_in_recovery(), setting
      FROM pg_catalog.pg_settings WHERE name = 'wal_writer_delay'""";

  private static final String WRITERS =
      """
      WITH locks AS MATERIALIZED (SELECT * FROM pg_catalog.pg_locks WHERE granted)
      SELECT transactionid FROM locks
      WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND virtualtransaction IN (
        SELECT virtualtransaction FROM locks
        WHERE relation = ANY (?::text::oid[]) AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')
          AND database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))""";

  /**
   * A place in the log, and what must still hold for it to count.
   *
   * @param unsettled the writers that were open just after the slot was made. One that ends with no
   *     commit after this place may have committed before it
   */
  private record Position(String life, String definition, long place, Set<String> unsettled) {
    static Position parse(String text) {
      List<String> words = List.of(text.split(" ", -1));
      return new Position(
          words.get(0),
          words.get(1),
          Long.parseLong(words.get(2)),
          Set.copyOf(words.subList(3, words.size())));
    }

    String text() {
      return (life + " " + definition + " " + place + " " + String.join(" ", unsettled)).strip();
    }
  }

  private final Statement statement;
  private final Table named;
  private final PostgresLoggedTable table;
  private final PostgresSlot slot;
  private final String zone;
  private final AtomicInteger slotTries;
  private final String life;
  private final long flushMillis;
  private boolean slotRefused;

  /** {@code slotTries} counts the source's tries in a row that found no moment to make its slot. */
  PostgresLog(Statement statement, Table named, String zone, AtomicInteger slotTries)
      throws SQLException {
    this.statement = statement;
    this.named = named;
    this.zone = zone;
    this.slotTries = slotTries;
    if (statement.getConnection().getMetaData().getDatabaseMajorVersion() < OLDEST_SERVER) {
      throw ChangeLog.refusal("it needs PostgreSQL " + OLDEST_SERVER + " or later");
    }
    slot = new PostgresSlot(statement, named.subscriber());
    try {
      table = new PostgresLoggedTable(statement, named);
    } catch (NearjoinException refusal) {
      // While such a table is published, the server may refuse its application's updates.
      throw slot.unpublish()
          .map(
              advice ->
                  new NearjoinException(
                      refusal.code(), refusal.getMessage() + "\n" + advice, refusal))
          .orElse(refusal);
    }
    List<String> settings = Sql.row(statement, SETTINGS);
    if (!settings.get(0).equals("logical")) {
      throw ChangeLog.refusal("the server needs wal_level = logical, and then a restart");
    } else if (settings.get(1).equals("t")) {
      throw ChangeLog.refusal("this server is a standby");
    }
    flushMillis = DELAYS_TO_FLUSH * Long.parseLong(settings.get(2));
    life = Sql.row(statement, LIFE).getFirst();
  }

  @Override
  public @Nullable String slot() {
    return slotRefused ? null : slot.name();
  }

  @Override
  public Optional<End> read(@Nullable String position, Listener listener)
      throws SQLException, InterruptedException {
    try {
      slot.publish(named.sql(), table.withRows(), patience());
      String definition = table.definition(statement, zone + slot.publication());
      Position end =
          position == null ? null : readOn(Position.parse(position), definition, listener);
      if (end == null) {
        end = startAnew(definition);
      }
      slotTries.set(0);
      return Optional.of(new End(end.text(), slot.keptBytes()));
    } catch (SQLException | NearjoinException e) {
      slotRefused = !statement.getConnection().isClosed() && !slot.exists();
      if (!(e instanceof SQLException failure
          && String.valueOf(failure.getSQLState()).matches(TIMEOUTS))) {
        throw e;
      }
      slotTries.incrementAndGet();
      listener.lost("open transactions keep the replication slot from being set up");
      return Optional.empty();
    }
  }

  @Override
  public boolean isOfServer(Statement other) throws SQLException {
    return Sql.row(other, LIFE).contains(life);
  }

  @Override
  public boolean canHold(List<String> key) {
    return table.canHold(key);
  }

  @Override
  public String sqlFor(List<List<String>> keys) {
    return table.sqlFor(keys);
  }

  private Set<String> writers() throws SQLException {
    return Set.copyOf(Sql.column(statement, WRITERS, table.family()));
  }

  /** Full passes go on while a long transaction is in the way, and each waits longer for it. */
  private Duration patience() {
    return Duration.ofSeconds(
        (long) FIRST_SLOT_WAIT_SECONDS << Math.min(slotTries.get(), MOST_DOUBLINGS));
  }

  private Position startAnew(String definition) throws SQLException, InterruptedException {
    long start = slot.recreate(patience());
    return new Position(
        life, definition, start, OpenTransactions.awaitEnd(writers(), this::writers));
  }

  /** Null if the log cannot be read from the position. The listener has then heard why. */
  private @Nullable Position readOn(Position last, String definition, Listener listener)
      throws SQLException, InterruptedException {
    if (!last.life.equals(life)) {
      listener.lost(RESTARTED);
    } else if (!slot.keeps(last.place)) {
      listener.lost(POSITION_LOST);
    } else if (!last.definition.equals(definition)) {
      listener.lost(REDEFINED);
    } else {
      try {
        slot.advance(last.place);
        return decode(last, listener);
      } catch (SQLException e) {
        // A timeout, a row that is not UTF-8 or a swapped database would block the slot for good.
        if (statement.getConnection().isClosed() || IN_USE.equals(e.getSQLState())) {
          throw e;
        }
        listener.lost(
            "the log could not be decoded (%s)"
                .formatted(String.valueOf(e.getMessage()).lines().findFirst().orElse("")));
      }
    }
    return null;
  }

  private @Nullable Position decode(Position last, Listener listener)
      throws SQLException, InterruptedException {
    Set<String> unsettled = new HashSet<>(last.unsettled);
    // Whoever has ended by now has any commit before the end that is taken next.
    Set<String> stillOpen = unsettled.isEmpty() ? Set.of() : writers();
    long end = flushedEnd();
    Set<String> writers = writers();
    Set<String> committing = new HashSet<>();
    PgOutput output =
        new PgOutput(named.key().stream().map(Column::name).toList(), table::asInRows, listener);
    BiConsumer<String, byte[]> viewer =
        (transaction, message) -> {
          unsettled.remove(transaction);
          if (writers.contains(transaction)) {
            committing.add(transaction);
          }
          output.decode(message);
        };
    if (end - last.place > MOST_BYTES || (last.place < end && !slot.peek(end, viewer))) {
      listener.lost(TOO_MANY);
      return null;
    } else if (end < last.place || !slot.keeps(last.place)) {
      // Another process may have moved the slot just before it was read.
      listener.lost(POSITION_LOST);
      return null;
    } else if (!OpenTransactions.awaitEnd(committing, this::writers).isEmpty()) {
      throw ChangeLog.unseenCommit();
    } else if (unsettled.retainAll(stillOpen)) {
      listener.lost("a transaction has ended that was open during the last one");
    }
    return new Position(life, last.definition, end, unsettled);
  }

  /** Only what is flushed can be decoded, but snapshots see an asynchronous commit before that. */
  private long flushedEnd() throws SQLException, InterruptedException {
    long inserted = place("pg_current_wal_insert_lsn");
    for (long waited = 0; ; waited += FLUSH_POLL_MILLIS) {
      long flushed = place("pg_current_wal_flush_lsn");
      if (flushed >= inserted || waited >= flushMillis) {
        return flushed;
      }
      Thread.sleep(FLUSH_POLL_MILLIS);
    }
  }

  private long place(String function) throws SQLException {
    return Long.parseLong(Sql.row(statement, "SELECT " + function + "() - '0/0'").getFirst());
  }
}
