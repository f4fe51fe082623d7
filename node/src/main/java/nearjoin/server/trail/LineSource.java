package nearjoin.server.trail;

import com.carrotsearch.hppc.LongIntHashMap;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;

/** The lines that one copy has of a day. */
interface LineSource {
  void read(TrailCopy.Lines reader) throws IOException;

  /**
   * Reads all lines of one copy, and then those that only the other has. Equal lines are counted.
   */
  static void readBoth(LineSource one, TrailCopy.Lines all, LineSource other, TrailCopy.Lines rest)
      throws IOException {
    LongIntHashMap counts = new LongIntHashMap();
    one.read(
        line -> {
          counts.addTo(hash(line), 1);
          all.accept(line);
        });
    other.read(
        line -> {
          if (counts.addTo(hash(line), -1) < 0) {
            rest.accept(line);
          }
        });
  }

  private static long hash(String line) {
    return Hashing.xxh3_64().hashCharsToLong(line);
  }
}
