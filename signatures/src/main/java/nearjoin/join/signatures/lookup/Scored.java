package nearjoin.join.signatures.lookup;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.Score;

/** A saved record that matches the unsaved one. */
record Scored(String id, Score score) {
  void write(ByteWriter out) {
    out.text(id).number(score.overlap()).number(score.union());
  }

  static Scored read(ByteReader in) {
    return new Scored(in.text(), new Score(in.smallNumber(), in.smallNumber()));
  }
}
