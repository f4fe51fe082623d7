package nearjoin.join.signatures.slices;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.cell.storage.ChunkReader;
import nearjoin.join.signatures.signature.SignatureList;

/** Signatures in their given order: a count, and then each one's size, length and rank gaps. */
public final class PlainRows {
  private PlainRows() {}

  public static void write(SignatureList signatures, ByteWriter out) {
    out.number(signatures.count());
    for (int i = 0; i < signatures.count(); i++) {
      ChunkReader.encode(signatures, i, out);
    }
  }

  public static SignatureList read(ByteReader in) {
    SignatureList signatures = new SignatureList();
    for (int left = in.count(); left > 0; left--) {
      int size = in.smallNumber();
      char[] ranks = new char[in.count()];
      for (int i = 0, rank = 0; i < ranks.length; i++) {
        rank += in.below(Character.MAX_VALUE + 1 - rank);
        ranks[i] = (char) rank;
      }
      signatures.add(size, ranks, 0, ranks.length);
    }
    return signatures;
  }
}
