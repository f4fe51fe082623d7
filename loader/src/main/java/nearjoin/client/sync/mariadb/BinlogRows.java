package nearjoin.client.sync.mariadb;

import com.github.shyiko.mysql.binlog.event.EventData;
import com.github.shyiko.mysql.binlog.event.EventType;
import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.AbstractRowsEventDataDeserializer;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes the keys from one kind of row event. The library decodes the values. Its own readers of
 * these events would also decode the rows of all other tables, and fail on a type that it lacks.
 */
final class BinlogRows extends AbstractRowsEventDataDeserializer<BinlogRows.Keys> {
  static final List<EventType> FIRST_VERSION =
      List.of(EventType.WRITE_ROWS, EventType.UPDATE_ROWS, EventType.DELETE_ROWS);
  static final List<EventType> SECOND_VERSION =
      List.of(EventType.EXT_WRITE_ROWS, EventType.EXT_UPDATE_ROWS, EventType.EXT_DELETE_ROWS);

  /** A row's key before or after a change. A value that the log lacks is null. */
  record Key(List<@Nullable Object> values, boolean isAfter) {}

  /** The keys of an event's rows, in their order. */
  record Keys(List<Key> keys) implements EventData {}

  private final Map<Long, TableMapEventData> tables;
  private final BinlogTable table;
  private final EventType type;

  BinlogRows(Map<Long, TableMapEventData> tables, BinlogTable table, EventType type) {
    super(tables);
    this.tables = tables;
    this.table = table;
    this.type = type;
  }

  @Override
  public Keys deserialize(ByteArrayInputStream in) throws IOException {
    long tableId = in.readLong(6);
    TableMapEventData named = tables.get(tableId);
    if (named != null && !table.isNamed(named.getDatabase(), named.getTable())) {
      return new Keys(List.of());
    }
    // The flags, and more facts behind a length that counts itself.
    var _ = in.readInteger(2);
    if (SECOND_VERSION.contains(type)) {
      var _ = in.read(in.readInteger(2) - 2);
    }
    int columns = in.readPackedInteger();
    List<BitSet> images = new ArrayList<>(List.of(in.readBitSet(columns, true)));
    if (EventType.isUpdate(type)) {
      images.add(in.readBitSet(columns, true));
    }
    List<Integer> places = table.key().places();
    List<Key> keys = new ArrayList<>();
    while (in.available() > 0) {
      // A new row may lack the columns that the update left alone.
      List<@Nullable Object> key = new ArrayList<>();
      places.forEach(_ -> key.add(null));
      boolean isAfter = EventType.isWrite(type);
      for (BitSet included : images) {
        Serializable[] row = deserializeRow(tableId, included, in);
        for (int at = 0; at < places.size(); at++) {
          if (included.get(places.get(at))) {
            key.set(
                at,
                Objects.requireNonNullElse(row[included.get(0, places.get(at)).cardinality()], ""));
          }
        }
        keys.add(new Key(new ArrayList<@Nullable Object>(key), isAfter));
        isAfter = true;
      }
    }
    return new Keys(keys);
  }

  /** The library makes an instant of it, which 1950-06-00 has not. */
  @Override
  protected Serializable deserializeDate(ByteArrayInputStream in) throws IOException {
    int packed = in.readInteger(3);
    return String.format(
        Locale.ROOT, "%04d-%02d-%02d", packed >> 9, (packed >> 5) & 15, packed & 31);
  }
}
