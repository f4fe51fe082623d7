package nearjoin.join.signatures.slices;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * What has met in some joins, as two sums modulo 2^64. However a join is cut into tasks, theirs add
 * up to its own.
 *
 * @param orderedPairs twice the pairs of rows
 * @param fingerprint over the ordered pairs of segments, the product of their hashes. It tells a
 *     task that is missing from another of the same size that is counted twice
 */
public record Meetings(long orderedPairs, long fingerprint) {
  public static final Meetings NONE = new Meetings(0, 0);

  public Meetings plus(Meetings more) {
    return new Meetings(orderedPairs + more.orderedPairs, fingerprint + more.fingerprint);
  }

  public Meetings minus(Meetings some) {
    return new Meetings(orderedPairs - some.orderedPairs, fingerprint - some.fingerprint);
  }

  public void write(ByteWriter out) {
    out.fixed(orderedPairs, Long.BYTES).fixed(fingerprint, Long.BYTES);
  }

  public static Meetings read(ByteReader in) {
    return new Meetings(in.fixed(Long.BYTES), in.fixed(Long.BYTES));
  }
}
