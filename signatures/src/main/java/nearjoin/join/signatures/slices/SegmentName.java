package nearjoin.join.signatures.slices;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.join.signatures.cell.storage.Checkpoint;

/** A segment of a slice, and its exact content. */
public record SegmentName(String office, Checkpoint checkpoint) {
  public long number() {
    return checkpoint.segment();
  }

  long hash() {
    return Hashes.mix(Hashes.mix(number()) + checkpoint.logDigest());
  }

  public void write(ByteWriter out) {
    checkpoint.write(out.text(office));
  }

  public static SegmentName read(ByteReader in) {
    return new SegmentName(in.text(), Checkpoint.read(in));
  }
}
