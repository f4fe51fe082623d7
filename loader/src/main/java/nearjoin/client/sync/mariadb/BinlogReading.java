package nearjoin.client.sync.mariadb;

import com.github.shyiko.mysql.binlog.BinaryLogClient;
import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.event.EventHeaderV4;
import com.github.shyiko.mysql.binlog.event.EventType;
import com.github.shyiko.mysql.binlog.event.QueryEventData;
import com.github.shyiko.mysql.binlog.event.RotateEventData;
import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.EventDataDeserializationException;
import com.github.shyiko.mysql.binlog.event.deserialization.EventDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.EventHeaderV4Deserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.FormatDescriptionEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.NullEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.QueryEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.RotateEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.TableMapEventDataDeserializer;
import com.github.shyiko.mysql.binlog.network.ServerException;
import java.io.EOFException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import nearjoin.client.sync.jdbc.ChangeLog;
import nearjoin.client.sync.mariadb.Binlog.Place;
import org.jspecify.annotations.Nullable;

/**
 * One reading of the binary log between two places. The library reports a failure and carries on,
 * so the first one ends the reading here, and only arriving at the second place counts as success.
 */
final class BinlogReading extends BinaryLogClient.AbstractLifecycleListener {
  private static final int CANNOT_READ_LOG = 1236;
  private static final long LAST_OFFSET_OF_PROTOCOL = 0xffff_ffffL;
  private static final String STATEMENT = "the log has a statement in place of its rows";
  private static final String UNDECODED = "the log has an event that cannot be decoded";

  /** The flag of an event that a replica need not know, such as the start of encryption. */
  private static final int IGNORABLE = 0x80;

  /** A table that is made from a query, whose functions can write to any other. */
  private static final Pattern FILLED_TABLE =
      Pattern.compile(
          "(?is)(?>.*?(?<![a-z_])TABLE\\b).*?(?<![a-z_])(SELECT|VALUES(?!\\s+(LESS|IN)\\b))\\b");

  private static final Pattern BOUNDARY =
      Pattern.compile("(?i)(BEGIN|COMMIT)\\z|(ROLLBACK|SAVEPOINT|XA START)\\b");
  private static final Pattern DEFINITION =
      Pattern.compile("(?is)(\\s|/\\* .*?\\*/)*+(CREATE|ALTER|DROP|RENAME|TRUNCATE)\\b");
  private static final Pattern UPKEEP =
      Pattern.compile("(?i)(GRANT|REVOKE|FLUSH|(ANALYZE|OPTIMIZE) TABLE)\\b");

  private final BinlogTable table;
  private final Place from;
  private final OptionalLong fromFileMillis;
  private final Place to;
  private final ChangeLog.Listener listener;
  private final Map<Long, TableMapEventData> tables = new HashMap<>();

  /** The XA transactions whose rows this reading has seen, and whose end it has not. */
  private final Set<String> prepared = new HashSet<>();

  private Place place;
  private OptionalLong fileMillis = OptionalLong.empty();
  private boolean metRows;
  private long bytes;
  private @Nullable Exception failure;

  /** {@code fromFileMillis} is when the first file must have been begun, if that is known. */
  BinlogReading(
      BinlogTable table,
      Place from,
      OptionalLong fromFileMillis,
      Place to,
      ChangeLog.Listener listener) {
    this.table = table;
    this.from = from;
    this.fromFileMillis = fromFileMillis;
    this.to = to;
    this.listener = listener;
    place = from;
  }

  /** Returns when the last file was begun, or nothing if the listener has been told of a loss. */
  OptionalLong run(BinlogConnector connector, String serverId) throws SQLException {
    if (from.offset()
        > (from.file().equals(to.file())
            ? Math.min(to.offset(), LAST_OFFSET_OF_PROTOCOL)
            : LAST_OFFSET_OF_PROTOCOL)) {
      listener.lost(ChangeLog.POSITION_LOST);
      return OptionalLong.empty();
    }
    BinaryLogClient client = connector.newClient();
    client.setBinlogFilename(from.file());
    client.setBinlogPosition(from.offset());
    client.setEventDeserializer(deserializer());
    client.registerLifecycleListener(this);
    client.registerEventListener(event -> onEvent(client, event));
    try {
      client.connect();
      if (!Long.toString(client.getMasterServerId()).equals(serverId)) {
        failure = new IOException("The binary log came from another server than the rows would.");
      }
    } catch (IOException e) {
      failure = e;
    } catch (OutOfMemoryError e) {
      // The library reads an event of any table into one array, and it may have a gigabyte.
      failure = null;
      listener.lost("the log has an event that is too large to read");
    }
    if (failure instanceof ServerException refusal && refusal.getErrorCode() == CANNOT_READ_LOG) {
      listener.lost(ChangeLog.POSITION_LOST);
    } else if (failure instanceof ServerException refusal) {
      throw new SQLException(refusal.getMessage(), refusal.getSqlState(), refusal.getErrorCode());
    } else if (failure != null || !isOver()) {
      Exception cause = failure == null ? new EOFException("It ended early.") : failure;
      throw new SQLException("Its binary log broke off: " + cause.getMessage(), "08S01", cause);
    }
    return listener.isLost() ? OptionalLong.empty() : fileMillis;
  }

  /** Whether any row of the table has changed. */
  boolean metRows() {
    return metRows;
  }

  long bytes() {
    return bytes;
  }

  @Override
  public void onCommunicationFailure(BinaryLogClient client, Exception cause) {
    // The library takes an event that ends too early for a broken connection.
    if (cause instanceof EventDataDeserializationException) {
      listener.lost(UNDECODED);
    } else {
      failure = cause;
    }
  }

  @Override
  public void onEventDeserializationFailure(BinaryLogClient client, Exception cause) {
    listener.lost(UNDECODED);
    stop(client);
  }

  private boolean isOver() {
    return listener.isLost()
        || (fileMillis.isPresent()
            && place.file().equals(to.file())
            && place.offset() >= to.offset());
  }

  private void onEvent(BinaryLogClient client, Event event) {
    try {
      take(event);
    } catch (SQLException | RuntimeException e) {
      // As for a row that was logged under another definition. Failing would fail each later pass.
      listener.lost(UNDECODED);
    }
    if (isOver()) {
      stop(client);
    }
  }

  private void take(Event event) throws SQLException {
    EventHeaderV4 header = event.getHeader();
    if (header.getNextPosition() > place.offset()) {
      bytes += header.getNextPosition() - place.offset();
      place = new Place(place.file(), header.getNextPosition());
    }
    switch (header.getEventType()) {
      case ROTATE -> {
        RotateEventData next = event.getData();
        place = new Place(next.getBinlogFilename(), next.getBinlogPosition());
        fileMillis = OptionalLong.empty();
      }
      case FORMAT_DESCRIPTION -> {
        fileMillis = OptionalLong.of(header.getTimestamp());
        if (place.file().equals(from.file())
            && fromFileMillis.isPresent()
            && !fromFileMillis.equals(fileMillis)) {
          listener.lost(ChangeLog.POSITION_LOST);
        }
      }
      case QUERY -> takeStatement(event.<QueryEventData>getData().getSql());
      case WRITE_ROWS, UPDATE_ROWS, DELETE_ROWS, EXT_WRITE_ROWS, EXT_UPDATE_ROWS, EXT_DELETE_ROWS ->
          takeKeys(event.getData());
      // Each transaction names its tables anew.
      case XID, XA_PREPARE -> tables.clear();
      case TABLE_MAP,
          GTID,
          GTID_TAGGED,
          ANONYMOUS_GTID,
          PREVIOUS_GTIDS,
          MARIADB_GTID,
          MARIADB_GTID_LIST,
          BINLOG_CHECKPOINT,
          ROWS_QUERY,
          ANNOTATE_ROWS,
          HEARTBEAT,
          VIEW_CHANGE,
          INTVAR,
          RAND,
          USER_VAR -> {}
      default -> {
        if ((header.getFlags() & IGNORABLE) == 0) {
          listener.lost(UNDECODED);
        }
      }
    }
  }

  /**
   * Any session can have its statements logged in place of rows, and a trigger can hide the table.
   */
  private void takeStatement(String sql) {
    if (sql.startsWith("XA END ")) {
      prepared.add(xid(sql));
    } else if (sql.startsWith("XA ROLLBACK ")) {
      prepared.remove(xid(sql));
    } else if (sql.startsWith("XA COMMIT ")) {
      if (!prepared.remove(xid(sql))) {
        listener.lost("an XA transaction has committed whose rows were logged earlier");
      }
    } else if (DEFINITION.matcher(sql).lookingAt()) {
      if (table.mayBeNamedIn(sql)) {
        listener.lost(ChangeLog.REDEFINED);
      } else if (FILLED_TABLE.matcher(sql).lookingAt()) {
        listener.lost(STATEMENT);
      }
    } else if (!BOUNDARY.matcher(sql).lookingAt() && !UPKEEP.matcher(sql).lookingAt()) {
      listener.lost(STATEMENT);
    }
  }

  private static String xid(String sql) {
    return List.of(sql.split(" ", -1)).get(2);
  }

  private void takeKeys(BinlogRows.Keys rows) throws SQLException {
    for (BinlogRows.Key row : rows.keys()) {
      metRows = true;
      List<String> key = new ArrayList<>();
      for (Object value : row.values()) {
        if (value == null) {
          listener.lost(ChangeLog.NO_KEY);
          return;
        }
        key.add(table.key().textOf(key.size(), value));
      }
      if (row.isAfter()) {
        listener.written(key);
      } else {
        listener.removed(key);
      }
    }
  }

  private void stop(BinaryLogClient client) {
    try {
      client.disconnect();
    } catch (IOException e) {
      failure = e;
    }
  }

  private EventDeserializer deserializer() {
    var events =
        new EventDeserializer(
            new EventHeaderV4Deserializer(),
            new NullEventDataDeserializer(),
            new HashMap<>(),
            tables);
    events.setEventDataDeserializer(
        EventType.FORMAT_DESCRIPTION, new FormatDescriptionEventDataDeserializer());
    events.setEventDataDeserializer(EventType.ROTATE, new RotateEventDataDeserializer());
    events.setEventDataDeserializer(EventType.QUERY, new QueryEventDataDeserializer());
    events.setEventDataDeserializer(EventType.TABLE_MAP, new TableMapEventDataDeserializer());
    Stream.concat(BinlogRows.FIRST_VERSION.stream(), BinlogRows.SECOND_VERSION.stream())
        .forEach(
            type -> events.setEventDataDeserializer(type, new BinlogRows(tables, table, type)));
    events.setCompatibilityMode(EventDeserializer.CompatibilityMode.CHAR_AND_BINARY_AS_BYTE_ARRAY);
    return events;
  }
}
