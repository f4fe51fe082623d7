package nearjoin.join.signatures.slices;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * The outcome of a {@link JoinTask}.
 *
 * @param met its pairs of rows are those that the search was really given
 * @param crowded the rows of either side that have a partner
 */
public record JoinAnswer(Meetings met, IdSet crowded) {
  public byte[] encode() {
    ByteWriter out = new ByteWriter();
    met.write(out);
    crowded.write(out);
    return out.toBytes();
  }

  public static JoinAnswer decode(byte[] message) {
    ByteReader in = new ByteReader(message);
    return new JoinAnswer(Meetings.read(in), IdSet.read(in));
  }
}
