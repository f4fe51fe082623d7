package nearjoin.records.tokens;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A direct-mapped cache of what a function gives for short runs of bytes. Not thread-safe. */
final class BytesCache<V> {
  static final int LONGEST_KEY = 96;

  private record Entry<V>(byte[] key, V value) {}

  private final int slots;
  private final Function<byte[], V> function;

  /** Made at the first use, since most tokenisers never need it. */
  private @Nullable Entry<V> @Nullable [] entries;

  /** {@code slots} is a power of two. */
  BytesCache(int slots, Function<byte[], V> function) {
    this.slots = slots;
    this.function = function;
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  V get(byte[] text, int from, int to) {
    if (to - from > LONGEST_KEY) {
      return function.apply(Arrays.copyOfRange(text, from, to));
    }
    if (entries == null) {
      entries = new Entry[slots];
    }
    int slot = (int) Hashing.xxh3_64().hashBytesToLong(text, from, to - from) & (slots - 1);
    Entry<V> entry = entries[slot];
    if (entry == null || !Arrays.equals(entry.key, 0, entry.key.length, text, from, to)) {
      byte[] key = Arrays.copyOfRange(text, from, to);
      entry = new Entry<>(key, function.apply(key));
      entries[slot] = entry;
    }
    return entry.value;
  }
}
