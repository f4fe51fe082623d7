package nearjoin.results.format;

import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Remembers computed values while the heap has room. Readers of one key wait for one computation.
 */
public final class Memo {
  private final Map<Object, Slot> slots = new ConcurrentHashMap<>();

  private static final class Slot {
    private SoftReference<Object> value = new SoftReference<>(null);

    synchronized Object get(Supplier<?> compute) {
      Object known = value.get();
      if (known == null) {
        known = compute.get();
        value = new SoftReference<>(known);
      }
      return known;
    }
  }

  /** Keys are never forgotten, so they must come from a bounded set. */
  public <T> T get(Object key, Class<T> type, Supplier<T> compute) {
    return type.cast(slots.computeIfAbsent(key, _ -> new Slot()).get(compute));
  }
}
