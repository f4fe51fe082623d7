package nearjoin.server.api.records;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Fields;
import org.jspecify.annotations.Nullable;

/**
 * The fields that an office's live records have. It reads them all when it is first asked, and then
 * only what has changed. It is kept on the heap alone.
 */
final class FieldCensus {
  private static final int MOST_FIELDS = 5000;

  /** One field, as it was first seen. */
  private record Field(String name, int place, LongAdder records) {}

  /**
   * The fields at one moment.
   *
   * @param names the most common first
   * @param whole false if the office has further ones
   */
  record Names(List<String> names, boolean whole) {
    boolean mayInclude(String name) {
      return !whole || names.stream().anyMatch(name::equalsIgnoreCase);
    }
  }

  private final Lock counting = new ReentrantLock();
  private final Map<String, Field> fields = new ConcurrentHashMap<>();
  private volatile boolean whole;
  private @Nullable Position counted;

  Names of(RecordStore store) throws InterruptedException {
    counting.lockInterruptibly();
    try {
      update(store);
      fields.values().removeIf(it -> it.records.sum() == 0);
      return new Names(
          fields.values().stream()
              .sorted(
                  Comparator.comparingLong((Field it) -> -it.records.sum())
                      .thenComparingInt(Field::place)
                      .thenComparing(Field::name))
              .map(Field::name)
              .toList(),
          whole);
    } finally {
      counting.unlock();
    }
  }

  private void update(RecordStore store) {
    Position now = store.position();
    Position before = counted;
    if (now.equals(before)) {
      return;
    }
    counted = null;
    Snapshot records = store.at(now);
    long after = before != null && discount(store, before, records) ? before.sequence() : 0;
    if (after == 0) {
      fields.clear();
      whole = true;
    }
    records.partsAfter(after).parallelStream().forEach(it -> it.scan(_ -> true, this::add));
    counted = now;
  }

  /** False if some of the versions that have died can no longer be read. */
  private boolean discount(RecordStore store, Position before, Snapshot now) {
    try {
      Snapshot then = store.at(before);
      long[] dead = now.diedAfter(before.sequence());
      LongAdder read = new LongAdder();
      then.read(
          dead,
          version -> {
            read.increment();
            for (String name : Fields.names(version.fields())) {
              Optional.ofNullable(fields.get(keyOf(name))).ifPresent(it -> it.records.decrement());
            }
          });
      return read.sum() == dead.length;
    } catch (NearjoinException lostOrDropped) {
      return false;
    }
  }

  private void add(Version version) {
    List<String> names = Fields.names(version.fields());
    for (int place = 0; place < names.size(); place++) {
      Field first = new Field(names.get(place), place, new LongAdder());
      String key = keyOf(first.name);
      if (fields.size() < MOST_FIELDS || fields.containsKey(key)) {
        fields.computeIfAbsent(key, _ -> first).records.increment();
      } else {
        whole = false;
      }
    }
  }

  private static String keyOf(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
