package nearjoin.join.signatures.plan;

import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.CountedKeys;

/** Maps from keys to counts, as {@link CountedKeys}. */
final class CountMaps {
  private static final int MOST_KEYS = 1 << 16;

  private CountMaps() {}

  static void write(ByteWriter out, SortedMap<Integer, Integer> counts, int leastCount) {
    CountedKeys.Writer keys = new CountedKeys.Writer(CountedKeys.ONE_CONTEXT);
    counts.forEach((key, count) -> keys.add(key, count - leastCount + 1));
    out.bytes(keys.finish());
  }

  static SortedMap<Integer, Integer> read(ByteReader in, int keyLimit, int leastCount) {
    SortedMap<Integer, Integer> counts = new TreeMap<>();
    var keys = new CountedKeys.Reader(in.bytes(), keyLimit, CountedKeys.ONE_CONTEXT);
    while (keys.next()) {
      if (counts.size() == MOST_KEYS || keys.count() > Integer.MAX_VALUE - leastCount) {
        throw ByteReader.malformed("a table of counts past its limits");
      }
      counts.put(keys.key(), keys.count() - 1 + leastCount);
    }
    return counts;
  }
}
