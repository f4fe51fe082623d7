package nearjoin.join.signatures.slices;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/** Asks for signatures. The answer has the first of them, in order, and at least one. */
public record RowsRequest(List<Wanted> wanted) {
  /** Some ascending ids of one segment. */
  public record Wanted(SegmentName segment, long[] ids) {}

  public void write(ByteWriter out) {
    out.list(
        wanted,
        it -> {
          it.segment().write(out);
          out.ascending(it.ids());
        });
  }

  public static RowsRequest read(ByteReader in) {
    return new RowsRequest(in.list(() -> new Wanted(SegmentName.read(in), in.ascending())));
  }
}
