package nearjoin.join.signatures.office;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.runtime.Blob;
import nearjoin.join.signatures.runtime.ManifestFolder;

/** The name of the version at each place of a chain, in chunks. A dead version keeps its place. */
record Places(List<Places.Chunk> chunks) {
  static final Places NONE = new Places(List.of());

  /** A night's few places join the last chunk while it is smaller than this. */
  private static final int SMALL_CHUNK = 1 << 16;

  /** Each name is stored as its distance from the least. */
  record Chunk(int count, long least, long greatest, Blob names) {
    static Chunk of(long[] names, ManifestFolder files) {
      LongSummaryStatistics range = Arrays.stream(names).summaryStatistics();
      ByteWriter out = new ByteWriter();
      Arrays.stream(names).forEach(name -> out.number(name - range.getMin()));
      return new Chunk(names.length, range.getMin(), range.getMax(), files.put(out.toBytes()));
    }

    long[] load(ManifestFolder files) {
      ByteReader in = new ByteReader(files.get(names));
      long[] all = new long[count];
      Arrays.setAll(all, _ -> least + in.number());
      return all;
    }
  }

  Places with(long[] names, ManifestFolder files) {
    List<Chunk> all = new ArrayList<>(chunks);
    boolean joinsLast = !all.isEmpty() && all.getLast().count() + names.length <= SMALL_CHUNK;
    long[] before = joinsLast ? all.removeLast().load(files) : new long[0];
    all.add(
        Chunk.of(LongStream.concat(Arrays.stream(before), Arrays.stream(names)).toArray(), files));
    return new Places(all);
  }

  long[] namesAt(long[] ascendingPlaces, ManifestFolder files) {
    long[] names = new long[ascendingPlaces.length];
    int next = 0;
    long start = 0;
    for (Chunk chunk : chunks) {
      long end = start + chunk.count();
      if (next < names.length && ascendingPlaces[next] < end) {
        long[] all = chunk.load(files);
        for (; next < names.length && ascendingPlaces[next] < end; next++) {
          names[next] = all[(int) (ascendingPlaces[next] - start)];
        }
      }
      start = end;
    }
    if (next < names.length) {
      throw ByteReader.malformed("the place " + ascendingPlaces[next] + " in a chain of " + start);
    }
    return names;
  }

  /** The places of those of the names that are in this chain, ascending. */
  long[] placesOf(long[] ascendingNames, ManifestFolder files) {
    LongHashSet wanted = LongHashSet.from(ascendingNames);
    LongArrayList places = new LongArrayList();
    long start = 0;
    for (Chunk chunk : chunks) {
      int first = Arrays.binarySearch(ascendingNames, chunk.least());
      if (first >= 0
          || (~first < ascendingNames.length && ascendingNames[~first] <= chunk.greatest())) {
        long[] names = chunk.load(files);
        for (int i = 0; i < names.length; i++) {
          if (wanted.contains(names[i])) {
            places.add(start + i);
          }
        }
      }
      start += chunk.count();
    }
    return places.toArray();
  }

  void write(ByteWriter out) {
    out.list(
        chunks,
        it -> it.names().write(out.number(it.count()).number(it.least()).number(it.greatest())));
  }

  static Places read(ByteReader in) {
    return new Places(
        in.list(() -> new Chunk(in.smallNumber(), in.number(), in.number(), Blob.read(in))));
  }
}
