package nearjoin.join.signatures.coding;

import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.signature.SignatureList;

/** One office's signatures for one cell. */
public final class BatchCode {
  /**
   * A coded batch.
   *
   * @param order for each signature that {@link #decode} returns, its index in the encoded list
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Encoded(byte[] bytes, int[] order) {}

  private BatchCode() {}

  public static Encoded encode(Plan plan, int cell, String office, SignatureList list) {
    ByteWriter out = new ByteWriter().number(list.count());
    for (int i = 0; i < list.count(); i++) {
      out.number(list.size(i)).number(list.length(i));
      for (int at = 0; at < list.length(i); at++) {
        out.number(list.rank(i, at) - (at == 0 ? 0 : list.rank(i, at - 1)));
      }
    }
    return new Encoded(out.toBytes(), IntStream.range(0, list.count()).toArray());
  }

  public static SignatureList decode(Plan plan, int cell, String office, byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    SignatureList list = new SignatureList();
    for (int left = in.count(); left > 0; left--) {
      int size = in.smallNumber();
      char[] ranks = new char[in.count()];
      for (int at = 0, rank = 0; at < ranks.length; at++) {
        rank += in.below(Character.MAX_VALUE + 1 - rank);
        ranks[at] = (char) rank;
      }
      list.add(size, ranks, 0, ranks.length);
    }
    return list;
  }
}
