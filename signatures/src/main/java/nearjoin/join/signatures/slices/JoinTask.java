package nearjoin.join.signatures.slices;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * Each held row is to meet every row of the others.
 *
 * @param within whether the held rows also meet each other
 */
public record JoinTask(List<SegmentName> held, List<SegmentName> others, boolean within) {
  /** See {@link Meetings#fingerprint}. */
  public long fingerprint() {
    long ofHeld = held.stream().mapToLong(SegmentName::hash).sum();
    long ofOthers = others.stream().mapToLong(SegmentName::hash).sum();
    return ofHeld * (2 * ofOthers + (within ? ofHeld : 0));
  }

  public void write(ByteWriter out) {
    out.list(held, it -> it.write(out)).list(others, it -> it.write(out)).flag(within);
  }

  public static JoinTask read(ByteReader in) {
    return new JoinTask(
        in.list(() -> SegmentName.read(in)), in.list(() -> SegmentName.read(in)), in.flag());
  }
}
