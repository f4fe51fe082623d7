package nearjoin.join.signatures.verify;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * The tokens of one end of a pair that the other end surely lacks: those of each rank that the
 * other's signature would have listed, and does not. Dropping them leaves the overlap as it is.
 *
 * @param positions where each such rank first occurs in the end's signature
 * @param tokens how many tokens have these ranks
 */
@SuppressWarnings("ArrayRecordComponent")
record Drops(int[] positions, int tokens) {
  static final Drops NONE = new Drops(new int[0], 0);

  static Drops of(SignatureList signatures, int end, int other) {
    int otherLength = signatures.length(other);
    boolean otherIsWhole = otherLength == signatures.size(other);
    IntArrayList positions = new IntArrayList();
    int tokens = 0;
    for (int at = 0, otherAt = 0; at < signatures.length(end); at++) {
      int rank = signatures.rank(end, at);
      while (otherAt < otherLength && signatures.rank(other, otherAt) < rank) {
        otherAt++;
      }
      if (otherAt < otherLength ? signatures.rank(other, otherAt) > rank : otherIsWhole) {
        tokens++;
        if (at == 0 || signatures.rank(end, at - 1) != rank) {
          positions.add(at);
        }
      }
    }
    return new Drops(positions.toArray(), tokens);
  }

  void write(ByteWriter out) {
    out.ascending(Arrays.stream(positions).asLongStream().toArray()).number(tokens);
  }

  static Drops read(ByteReader in) {
    return new Drops(
        Arrays.stream(in.ascending()).mapToInt(at -> (int) at).toArray(), in.smallNumber());
  }
}
