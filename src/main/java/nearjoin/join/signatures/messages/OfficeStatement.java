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
  public byte[] encode() {
    ByteWriter out = Versioned.writer(1).fixed(lineage, Long.BYTES).flag(appends);
    return out.list(cuts, cut -> cut.write(out)).toBytes();
  }

  public static OfficeStatement decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, OfficeStatement.class);
    return new OfficeStatement(
        in.fixed(Long.BYTES), in.flag(), in.list(() -> CutStatement.read(in)));
  }
}
