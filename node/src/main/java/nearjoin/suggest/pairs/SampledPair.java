package nearjoin.suggest.pairs;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.Packing;

/**
 * A probe with one of an office's records.
 *
 * @param weight how many such pairs of the probes it stands for
 */
public record SampledPair(int probe, String id, Likeness likeness, float weight) {
  public static byte[] encode(List<SampledPair> pairs) {
    var out = new ByteWriter();
    out.list(
        pairs,
        it ->
            out.number(it.probe)
                .text(it.id)
                .bytes(it.likeness.counts())
                .fixed(Float.floatToIntBits(it.weight), Float.BYTES));
    return Packing.pack(true, out);
  }

  public static List<SampledPair> decode(byte[] message) {
    ByteReader in = Packing.unpack(true, message);
    return in.list(
        () ->
            new SampledPair(
                in.smallNumber(),
                in.text(),
                new Likeness(in.bytes()),
                Float.intBitsToFloat((int) in.fixed(Float.BYTES))));
  }
}
