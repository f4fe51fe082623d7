package nearjoin.trial;

import java.util.List;
import nearjoin.audit.DrawAnswer;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/** The records that a {@link ProbeRequest} asked for, in the order of their places. */
record ProbeAnswer(List<DrawAnswer.HashedRecord> records, StepSignatures signatures) {
  byte[] encode() {
    byte[] hashed = new DrawAnswer(records, List.of()).encode();
    return signatures.write(new ByteWriter().bytes(hashed)).toBytes();
  }

  static ProbeAnswer decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new ProbeAnswer(DrawAnswer.decode(in.bytes()).byPlace(), StepSignatures.read(in));
  }
}
