package nearjoin.join.signatures.owner;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.runtime.Blob;
import nearjoin.join.signatures.runtime.ManifestFolder;

/** Candidates that wait on disk for verification to have room. */
final class Backlog {
  /** A smaller part would stay in the manifest, and so on the heap. */
  private static final int LEAST_PART_PAIRS = 1 << 12;

  private static final int MOST_PART_PAIRS = 1 << 15;

  /** Ids, two to a pair, and the first run to which one of the pairs matters. */
  private record Part(long run, int pairs, Blob ids) {}

  private final ManifestFolder files;
  private final Deque<Part> parts = new ArrayDeque<>();

  Backlog(ManifestFolder files) {
    this.files = files;
  }

  /**
   * Returns how many pairs it kept.
   *
   * @param firstRun of a pair, or 0 if it matters to no open run
   */
  long add(long[] pairs, int pairsPerPart, LongBinaryOperator firstRun) {
    int idsPerPart = 2 * Math.clamp(pairsPerPart, LEAST_PART_PAIRS, MOST_PART_PAIRS);
    long kept = 0;
    for (int from = 0; from < pairs.length; from += idsPerPart) {
      ByteWriter out = new ByteWriter();
      long first = Long.MAX_VALUE;
      int count = 0;
      for (int i = from; i < Math.min(pairs.length, from + idsPerPart); i += 2) {
        long run = firstRun.applyAsLong(pairs[i], pairs[i + 1]);
        if (run != 0) {
          out.number(pairs[i]).number(pairs[i + 1]);
          first = Math.min(first, run);
          count++;
        }
      }
      kept += count;
      if (count > 0) {
        parts.add(new Part(first, count, files.put(out.toBytes())));
      }
    }
    return kept;
  }

  long[] take() {
    ByteReader in = new ByteReader(files.get(parts.remove().ids()));
    LongArrayList ids = new LongArrayList();
    while (in.remaining() > 0) {
      ids.add(in.number());
    }
    return ids.toArray();
  }

  long size() {
    return parts.stream().mapToLong(Part::pairs).sum();
  }

  long firstRun() {
    return parts.stream().mapToLong(Part::run).min().orElse(Long.MAX_VALUE);
  }

  Stream<Blob> blobs() {
    return parts.stream().map(Part::ids);
  }

  void write(ByteWriter out) {
    out.list(parts, part -> part.ids().write(out.number(part.run()).number(part.pairs())));
  }

  void read(ByteReader in) {
    parts.addAll(in.list(() -> new Part(in.number(), in.smallNumber(), Blob.read(in))));
  }
}
