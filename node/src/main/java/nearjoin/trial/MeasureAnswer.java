package nearjoin.trial;

import java.util.List;
import nearjoin.audit.ScanAnswer;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * What an office found for a {@link MeasureRequest}.
 *
 * @param candidates for each step and signed probe, the signatures that the filter let pass
 * @param bitsPerSignature for each step, in the join's own codes
 * @param signatures of all its records. A record may go to several cells
 */
record MeasureAnswer(
    ScanAnswer partners,
    List<List<Long>> candidates,
    List<Long> bitsPerSignature,
    long signatures) {
  byte[] encode() {
    ByteWriter out = new ByteWriter().bytes(partners.encode());
    out.list(candidates, counts -> out.list(counts, out::number));
    return out.list(bitsPerSignature, out::number).number(signatures).toBytes();
  }

  static MeasureAnswer decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new MeasureAnswer(
        ScanAnswer.decode(in.bytes()),
        in.list(() -> in.list(in::number)),
        in.list(in::number),
        in.number());
  }
}
