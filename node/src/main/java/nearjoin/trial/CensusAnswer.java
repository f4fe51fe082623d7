package nearjoin.trial;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.store.Position;

/**
 * An office's records when a trial began.
 *
 * @param covered for each rule, the records that have tokens under it
 */
record CensusAnswer(Position position, List<Long> covered) {
  byte[] encode() {
    ByteWriter out = position.write(new ByteWriter());
    return out.list(covered, out::number).toBytes();
  }

  static CensusAnswer decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new CensusAnswer(Position.read(in), in.list(in::number));
  }
}
