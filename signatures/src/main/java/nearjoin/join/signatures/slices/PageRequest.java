package nearjoin.join.signatures.slices;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.cell.storage.SealedSegments;

/** Asks for the next bytes of one of a segment's files. At its end, the answer is empty. */
public record PageRequest(SegmentName segment, SealedSegments.Part part, long position) {
  private static final List<SealedSegments.Part> PARTS = List.of(SealedSegments.Part.values());

  public void write(ByteWriter out) {
    segment.write(out);
    out.number(PARTS.indexOf(part)).number(position);
  }

  public static PageRequest read(ByteReader in) {
    return new PageRequest(SegmentName.read(in), PARTS.get(in.below(PARTS.size())), in.number());
  }
}
