package nearjoin.join.signatures.office;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.Gaps;
import nearjoin.join.signatures.runtime.Blob;
import nearjoin.join.signatures.runtime.ManifestFolder;

/**
 * The name of the version at each place of a chain, in chunks. A dead version keeps its place, and
 * in time loses its name.
 *
 * @param dead the {@link Gaps} of the places that still have a name which no run needs
 */
record Places(List<Places.Chunk> chunks, Blob dead) {
  /** No version has it. */
  private static final long NO_NAME = 0;

  /** Rewriting the chunks waits until the dead are one for so many of the office's records. */
  private static final int LIVE_TO_DEAD = 8;

  /** A night's few places join the last chunk while it is smaller than this. */
  private static final int SMALL_CHUNK = 1 << 16;

  private static final long FILTER_MASK = (1 << 23) - 1;

  /** Each name is stored as its distance from the least. {@link #NO_NAME} comes with a count. */
  record Chunk(int count, long least, long greatest, Blob names) {
    static Chunk of(long[] names, ManifestFolder files) {
      LongSummaryStatistics range = Arrays.stream(names).summaryStatistics();
      ByteWriter out = new ByteWriter();
      for (int from = 0, to = 0; from < names.length; from = to) {
        out.number(names[to++] - range.getMin());
        if (names[from] == NO_NAME) {
          while (to < names.length && names[to] == NO_NAME) {
            to++;
          }
          out.number(to - from);
        }
      }
      return new Chunk(names.length, range.getMin(), range.getMax(), files.put(out.toBytes()));
    }

    long[] load(ManifestFolder files) {
      ByteReader in = new ByteReader(files.get(names));
      long[] all = new long[count];
      for (int at = 0; at < count; ) {
        all[at] = least + in.number();
        at += all[at] == NO_NAME ? in.smallNumber() : 1;
      }
      return all;
    }
  }

  static Places none(ManifestFolder files) {
    return new Places(List.of(), putDead(new long[0], files));
  }

  /** These places have died by a published run, so no owner asks about them again. */
  Places without(LongStream died, long officesRecords, ManifestFolder files) {
    long[] before = Gaps.read(new ByteReader(files.get(dead)));
    long[] places = LongStream.concat(Arrays.stream(before), died).toArray();
    Arrays.sort(places);
    if (places.length <= officesRecords / LIVE_TO_DEAD) {
      return new Places(chunks, putDead(places, files));
    }

    List<Chunk> rewritten = new ArrayList<>();
    int next = 0;
    long start = 0;
    for (Chunk chunk : chunks) {
      long end = start + chunk.count();
      if (next < places.length && places[next] < end) {
        long[] names = chunk.load(files);
        for (; next < places.length && places[next] < end; next++) {
          names[(int) (places[next] - start)] = NO_NAME;
        }
        rewritten.add(Chunk.of(names, files));
      } else {
        rewritten.add(chunk);
      }
      start = end;
    }
    return new Places(rewritten, putDead(new long[0], files));
  }

  Places with(long[] names, ManifestFolder files) {
    List<Chunk> all = new ArrayList<>(chunks);
    boolean joinsLast = !all.isEmpty() && all.getLast().count() + names.length <= SMALL_CHUNK;
    long[] before = joinsLast ? all.removeLast().load(files) : new long[0];
    all.add(
        Chunk.of(LongStream.concat(Arrays.stream(before), Arrays.stream(names)).toArray(), files));
    return new Places(all, dead);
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
    } else if (Arrays.stream(names).anyMatch(name -> name == NO_NAME)) {
      throw new NearjoinException(
          ErrorCode.NOT_READY, "It was asked about a record that died before the published run.");
    }
    return names;
  }

  long count() {
    return chunks.stream().mapToLong(Chunk::count).sum();
  }

  /**
   * The places of those of the names that are in this chain, ascending. A name that was signed
   * again has died at all but its last.
   */
  long[] placesOf(long[] ascendingNames, ManifestFolder files) {
    // It spares most names the search, in far less heap than a set would take.
    BitSet mayBeWanted = new BitSet();
    Arrays.stream(ascendingNames).forEach(name -> mayBeWanted.set((int) (name & FILTER_MASK)));
    long[] places = new long[ascendingNames.length];
    Arrays.fill(places, -1);
    long start = 0;
    for (Chunk chunk : chunks) {
      int first = Arrays.binarySearch(ascendingNames, chunk.least());
      if (first >= 0
          || (~first < ascendingNames.length && ascendingNames[~first] <= chunk.greatest())) {
        long[] names = chunk.load(files);
        for (int i = 0; i < names.length; i++) {
          int at =
              mayBeWanted.get((int) (names[i] & FILTER_MASK))
                  ? Arrays.binarySearch(ascendingNames, names[i])
                  : -1;
          if (at >= 0) {
            places[at] = start + i;
          }
        }
      }
      start += chunk.count();
    }
    Arrays.sort(places);
    int absent = (int) Arrays.stream(places).filter(place -> place < 0).count();
    return absent == 0 ? places : Arrays.copyOfRange(places, absent, places.length);
  }

  /** Without {@link #dead}, which release 0.4.0 did not have. */
  void write(ByteWriter out) {
    out.list(
        chunks,
        it -> it.names().write(out.number(it.count()).number(it.least()).number(it.greatest())));
  }

  static Places read(ByteReader in, ManifestFolder files) {
    return new Places(
        in.list(() -> new Chunk(in.smallNumber(), in.number(), in.number(), Blob.read(in))),
        none(files).dead());
  }

  private static Blob putDead(long[] places, ManifestFolder files) {
    return files.put(Gaps.write(new ByteWriter(), places).toBytes());
  }
}
