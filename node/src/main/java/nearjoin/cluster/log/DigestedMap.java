package nearjoin.cluster.log;

import java.util.AbstractMap;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map that keeps its part of the {@link StateDigest} current. An entry about one office
 * then costs no time for the others. Its values must be immutable.
 */
final class DigestedMap<V> extends AbstractMap<String, V> {
  private final SortedMap<String, V> entries = new TreeMap<>();
  private long digest;

  long digest() {
    return digest;
  }

  @Override
  public @Nullable V get(Object key) {
    return entries.get(key);
  }

  @Override
  public boolean containsKey(Object key) {
    return entries.containsKey(key);
  }

  @Override
  public @Nullable V put(String key, V value) {
    V before = entries.put(key, value);
    digest += digestOf(key, value) - digestOf(key, before);
    return before;
  }

  @Override
  public @Nullable V remove(Object key) {
    V before = entries.remove(key);
    digest -= digestOf(key, before);
    return before;
  }

  @Override
  public void clear() {
    entries.clear();
    digest = 0;
  }

  @Override
  public Set<Map.Entry<String, V>> entrySet() {
    return Collections.unmodifiableMap(entries).entrySet();
  }

  private static long digestOf(Object key, @Nullable Object value) {
    return value == null ? 0 : StateDigest.ofValue(List.of(key, value));
  }
}
