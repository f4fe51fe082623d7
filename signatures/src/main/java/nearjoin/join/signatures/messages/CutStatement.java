package nearjoin.join.signatures.messages;

import java.util.Arrays;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;

/**
 * What an office owes at one cut. An amendment states the cut again, for its own run.
 *
 * @param run the first run for which the cut holds
 * @param hash covers the office's lineage, and the store's running hash at each cut up to this one
 * @param order the digest of the moved words under which all live signatures then hold
 * @param heads for each cell, the hash of its chain once this cut's batches are in it
 * @param deaths the names that were alive at the cut before and are not at this one, ascending
 */
public record CutStatement(long run, long hash, long order, long[] heads, GapList deaths) {
  public CutStatement withoutDeaths() {
    return new CutStatement(run, hash, order, heads, GapList.NONE);
  }

  /** Equal marks mean equal statements, for this cut and all before it. */
  public long mark() {
    return Arrays.stream(heads).reduce(hash + order, (sum, head) -> Hashes.mix(sum) + head);
  }

  void write(ByteWriter out, boolean withOrder) {
    if (withOrder) {
      out.fixed(order, Long.BYTES);
    }
    out.number(run).fixed(hash, Long.BYTES).number(heads.length);
    Arrays.stream(heads).forEach(head -> out.fixed(head, Long.BYTES));
    Gaps.write(out, deaths.toArray());
  }

  static CutStatement read(ByteReader in, boolean withOrder) {
    long order = withOrder ? in.fixed(Long.BYTES) : 0;
    long run = in.number();
    long hash = in.fixed(Long.BYTES);
    long[] heads = new long[in.count()];
    Arrays.setAll(heads, _ -> in.fixed(Long.BYTES));
    return new CutStatement(run, hash, order, heads, Gaps.readPacked(in));
  }
}
