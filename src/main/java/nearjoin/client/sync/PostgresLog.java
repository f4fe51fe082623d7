package nearjoin.client.sync;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's write-ahead log, read through a slot.
 *
 * <p>A commit is in the log a moment before snapshots see it, or for as long as a synchronous
 * standby is away. Its row would be read as it was, and never again. Such a transaction still holds
 * its locks, so a reading waits for those of the table's writers whose commit it has met.
 */
final class PostgresLog implements ChangeLog {
  private static final int OLDEST_SERVER = 13;
  private static final String LOCK_TIMEOUT = "55P03";
  private static final String IN_USE = "55006";

  /** The server is silent while it decodes, and more might outlast the connection. */
  private static final long MOST_BYTES = 4L << 30;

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
      SELECT current_setting('wal_level'), pg_is_in_recovery(), set_config('bytea_output', 'hex', false)""";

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
   * @param unsettled the writers that were open when a part of the log was passed over unread. One
   *     that ends with no commit after this place may have committed before it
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
    table = new PostgresLoggedTable(statement, named);
    List<String> settings = Sql.row(statement, SETTINGS);
    if (!settings.get(0).equals("logical")) {
      throw ChangeLog.refusal("the server needs wal_level = logical, and then a restart");
    } else if (settings.get(1).equals("t")) {
      throw ChangeLog.refusal("this server is a standby");
    }
    slot = new PostgresSlot(statement, named.subscriber());
    life = Sql.row(statement, LIFE).getFirst();
  }

  @Override
  public @Nullable String slot() {
    return slotRefused ? null : slot.name();
  }

  @Override
  public Optional<End> read(@Nullable String position, Listener listener)
      throws SQLException, InterruptedException {
    OptionalLong start = slot.start();
    if (!setUp(start.isEmpty())) {
      listener.lost("open transactions keep the replication slot from being set up");
      return Optional.empty();
    }
    String definition = table.definition(statement, zone + slot.publication());
    Position last = position == null ? null : usable(Position.parse(position), start, listener);
    if (last != null && !last.definition.equals(definition)) {
      listener.lost(REDEFINED);
    }
    Set<String> unsettled = new HashSet<>(last == null ? Set.of() : last.unsettled);
    // Whoever has ended by now has any commit before the end that is taken next.
    Set<String> stillOpen = unsettled.isEmpty() ? Set.of() : writers();
    long end =
        Long.parseLong(Sql.row(statement, "SELECT pg_current_wal_flush_lsn() - '0/0'").getFirst());
    Set<String> writers = writers();
    Set<String> committing = new HashSet<>();
    PgOutput output =
        new PgOutput(named.key().stream().map(Column::name).toList(), table::asInRows, listener);
    boolean whole =
        last != null
            && peek(
                last.place,
                end,
                listener,
                (transaction, message) -> {
                  unsettled.remove(transaction);
                  if (writers.contains(transaction)) {
                    committing.add(transaction);
                  }
                  output.decode(message);
                });
    if (!whole) {
      unsettled.clear();
      unsettled.addAll(OpenTransactions.awaitEnd(writers, this::writers));
    } else if (!OpenTransactions.awaitEnd(committing, this::writers).isEmpty()) {
      throw ChangeLog.unseenCommit();
    } else if (unsettled.retainAll(stillOpen)) {
      listener.lost("a transaction has ended that was open during the last one");
    }
    long bytes = Math.max(0, end - (last == null ? start.orElse(end) : last.place));
    return Optional.of(new End(new Position(life, definition, end, unsettled).text(), bytes));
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
  private boolean setUp(boolean withSlot) throws SQLException {
    int seconds = FIRST_SLOT_WAIT_SECONDS << Math.min(slotTries.get(), MOST_DOUBLINGS);
    statement.execute("SET lock_timeout = '" + seconds + "s'");
    try {
      slot.publish(named.sql(), table.withRows());
      if (withSlot) {
        slot.create();
      }
    } catch (SQLException | NearjoinException e) {
      slotRefused = withSlot && !statement.getConnection().isClosed() && slot.start().isEmpty();
      if (!(e instanceof SQLException failure && LOCK_TIMEOUT.equals(failure.getSQLState()))) {
        throw e;
      }
      slotTries.incrementAndGet();
      return false;
    }
    slotTries.set(0);
    return true;
  }

  /** Moves the slot to the position, or returns null if the log cannot be read from there. */
  private @Nullable Position usable(Position saved, OptionalLong start, Listener listener)
      throws SQLException {
    if (!saved.life.equals(life)) {
      listener.lost(RESTARTED);
      return null;
    } else if (start.isEmpty() || start.getAsLong() > saved.place) {
      listener.lost(POSITION_LOST);
      return null;
    } else if (start.getAsLong() < saved.place) {
      slot.advance(saved.place);
    }
    return saved;
  }

  /** Returns whether the viewer has seen all that is between two places. */
  private boolean peek(long from, long to, Listener listener, BiConsumer<String, byte[]> viewer)
      throws SQLException {
    try {
      if (to - from > MOST_BYTES || (from < to && !slot.peek(to, viewer))) {
        listener.lost(TOO_MANY);
        return false;
      }
    } catch (SQLException e) {
      // A row that cannot be sent as UTF-8, or a timeout, would block the slot for good.
      if (statement.getConnection().isClosed() || IN_USE.equals(e.getSQLState())) {
        throw e;
      }
      listener.lost(
          "the log could not be decoded ("
              + String.valueOf(e.getMessage()).lines().findFirst().orElse("")
              + ")");
      return false;
    }
    // Another process may have moved the slot just before it was read.
    if (to < from || slot.start().orElse(Long.MAX_VALUE) > from) {
      listener.lost(POSITION_LOST);
      return false;
    }
    return true;
  }
}
