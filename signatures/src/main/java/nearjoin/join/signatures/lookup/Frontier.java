package nearjoin.join.signatures.lookup;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;

/**
 * The run as of which a result has each office.
 *
 * @param behind the offices that it has as of an earlier run than its own
 * @param digest of those, or 0 if there are none
 */
record Frontier(long run, SortedMap<String, Long> behind, long digest) {
  static Frontier of(long run) {
    return new Frontier(run, Collections.emptySortedMap(), 0);
  }

  static Frontier of(long run, SortedMap<String, Long> behind) {
    byte[] encoded = new Frontier(run, behind, 0).write(new ByteWriter()).toBytes();
    return behind.isEmpty() ? of(run) : new Frontier(run, behind, Hashes.digest(encoded));
  }

  long runOf(String office) {
    return behind.getOrDefault(office, run);
  }

  ByteWriter write(ByteWriter out) {
    return out.number(run)
        .list(behind.entrySet(), it -> out.text(it.getKey()).number(it.getValue()));
  }

  static Frontier read(ByteReader in) {
    long run = in.number();
    SortedMap<String, Long> behind = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      behind.put(in.text(), in.number());
    }
    return of(run, behind);
  }
}
