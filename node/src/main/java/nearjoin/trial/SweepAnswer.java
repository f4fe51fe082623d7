package nearjoin.trial;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;

/** An office's partners of the probes, for each probe and band that has any. */
record SweepAnswer(List<Found> found) {
  /**
   * @param id that of one of the partners, chosen by a hash, so that the order of loading favours
   *     none
   */
  record Found(int probe, int band, long partners, String id) {
    Found and(Found other) {
      return new Found(
          probe, band, partners + other.partners, lot() <= other.lot() ? id : other.id);
    }

    private long lot() {
      return Hashes.mix(((long) probe << Integer.SIZE) + id.hashCode());
    }
  }

  byte[] encode() {
    var out = new ByteWriter();
    return out.list(
            found, it -> out.number(it.probe).number(it.band).number(it.partners).text(it.id))
        .toBytes();
  }

  static SweepAnswer decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new SweepAnswer(
        in.list(() -> new Found(in.smallNumber(), in.smallNumber(), in.number(), in.text())));
  }
}
