package nearjoin.join.signatures.lookup.index;

import java.util.Arrays;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.signature.PairFilter;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.join.signatures.slices.PlainRows;
import nearjoin.records.tokens.Threshold;

/** One signature, and the threshold at which its partners are sought. */
public record Query(Threshold threshold, int size, char[] ranks) {
  public static Query of(Threshold threshold, SignatureList signatures, int index) {
    return new Query(
        threshold,
        signatures.size(index),
        Arrays.copyOfRange(
            signatures.ranks(), signatures.start(index), signatures.start(index + 1)));
  }

  public SignatureList asList() {
    SignatureList one = new SignatureList();
    one.add(size, ranks, 0, ranks.length);
    return one;
  }

  public ByteWriter write(ByteWriter out) {
    PlainRows.write(asList(), out.number(threshold.p()).number(threshold.q()));
    return out;
  }

  public static Query read(ByteReader in) {
    Threshold threshold = new Threshold(in.smallNumber(), in.smallNumber());
    SignatureList one = PlainRows.read(in);
    if (one.count() != 1 || one.length(0) < 1 || one.length(0) > one.size(0)) {
      throw ByteReader.malformed("a query that is not one signature");
    }
    return of(threshold, one, 0);
  }

  boolean isInDoubtWith(RowFile.Cursor row, PairFilter filter) {
    return filter.inDoubt(size, ranks, 0, ranks.length, row.size, row.ranks, 0, row.length);
  }
}
