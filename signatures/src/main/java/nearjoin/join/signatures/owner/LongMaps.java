package nearjoin.join.signatures.owner;

import com.carrotsearch.hppc.LongLongHashMap;
import java.util.Arrays;
import java.util.function.LongPredicate;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/** Maps of signature ids in a manifest. */
final class LongMaps {
  private LongMaps() {}

  static long[] sortedKeys(LongLongHashMap map) {
    long[] keys = map.keys().toArray();
    Arrays.sort(keys);
    return keys;
  }

  static void removeKeys(LongLongHashMap map, LongPredicate unwanted) {
    Arrays.stream(map.keys().toArray()).filter(unwanted).forEach(map::remove);
  }

  static void write(LongLongHashMap map, ByteWriter out) {
    long[] keys = sortedKeys(map);
    out.ascending(keys);
    Arrays.stream(keys).map(map::get).forEach(out::number);
  }

  static void read(ByteReader in, LongLongHashMap into) {
    for (long key : in.ascending()) {
      into.put(key, in.number());
    }
  }
}
