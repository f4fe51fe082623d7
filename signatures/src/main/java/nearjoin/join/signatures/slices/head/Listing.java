package nearjoin.join.signatures.slices.head;

import java.util.Collection;
import java.util.Comparator;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.slices.SegmentName;

/**
 * One segment in the {@link Catalog}.
 *
 * @param endId above its last id. No other segment has an id from {@code firstId} up to here
 * @param rows those in its files
 * @param dead how many of them have died since. The head knows which
 * @param joined whether its rows have met those of every other joined segment
 */
record Listing(SegmentName name, long firstId, long endId, int rows, int dead, boolean joined) {
  static final Comparator<Listing> LARGEST_FIRST =
      Comparator.comparingInt(Listing::rows).reversed().thenComparingLong(Listing::firstId);

  static long rowsOf(Collection<Listing> segments) {
    return segments.stream().mapToLong(Listing::rows).sum();
  }

  long number() {
    return name.number();
  }

  int source() {
    return SignatureId.office(firstId);
  }

  Listing withDead(int more) {
    return new Listing(name, firstId, endId, rows, dead + more, joined);
  }

  Listing asJoined() {
    return new Listing(name, firstId, endId, rows, dead, true);
  }

  void write(ByteWriter out) {
    name.write(out);
    out.number(firstId).number(endId - firstId).number(rows).number(dead).flag(joined);
  }

  static Listing read(ByteReader in) {
    SegmentName name = SegmentName.read(in);
    long firstId = in.number();
    return new Listing(
        name, firstId, firstId + in.number(), in.smallNumber(), in.smallNumber(), in.flag());
  }
}
