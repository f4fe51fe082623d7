package nearjoin.join.signatures.messages;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * An office's answer to a {@link PrepareRequest}.
 *
 * @param lineage changes when the office has had to name its versions afresh
 * @param appends the cuts follow the one that the leader knows, instead of being all of them
 */
public record OfficeStatement(long lineage, boolean appends, List<CutStatement> cuts) {
  /** Version 1 has no orders, and so is under the plan's own. */
  private static final int AMENDED = 2;

  public byte[] encode() {
    boolean amended = cuts.stream().anyMatch(cut -> cut.order() != 0);
    ByteWriter out = Versioned.writer(amended ? AMENDED : 1).fixed(lineage, Long.BYTES);
    return out.flag(appends).list(cuts, cut -> cut.write(out, amended)).toBytes();
  }

  public static OfficeStatement decode(byte[] message) {
    boolean amended = Versioned.is(message, AMENDED);
    ByteReader in = Versioned.reader(message, amended ? AMENDED : 1, OfficeStatement.class);
    return new OfficeStatement(
        in.fixed(Long.BYTES), in.flag(), in.list(() -> CutStatement.read(in, amended)));
  }
}
