package nearjoin.join.signatures.messages;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.MixingCoder;
import nearjoin.join.shared.PowerSums;
import nearjoin.results.coding.GroupCode;

/**
 * Asks for the ids and tokens of new block members.
 *
 * @param versions their names
 * @param groups for each block, the ascending indexes of its members among those names
 * @param pivots for each block. That of an empty pivot asks for all tokens
 */
public record MemberRequest(IdRequest versions, List<int[]> groups, List<PivotSketch> pivots) {
  /** An office answers for the first versions that have at most so many short tokens together. */
  public static final int ENOUGH_TOKENS = 400_000;

  public byte[] encode() {
    ByteWriter out = Versioned.writer(1).bytes(versions.encode());
    out.list(pivots, pivot -> PowerSums.write(pivot.sums(), out.number(pivot.size())));
    MixingCoder coded = MixingCoder.writer(0);
    GroupCode.code(groups, versions.names().length, coded);
    return out.raw(coded.finish()).toBytes();
  }

  public static MemberRequest decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, MemberRequest.class);
    IdRequest versions = IdRequest.decode(in.bytes());
    List<PivotSketch> pivots = in.list(() -> new PivotSketch(in.smallNumber(), PowerSums.read(in)));
    List<int[]> groups =
        GroupCode.code(
            List.of(), versions.names().length, MixingCoder.reader(in.raw(in.remaining())));
    if (groups.size() != pivots.size()) {
      throw ByteReader.malformed(pivots.size() + " pivots for " + groups.size() + " blocks");
    }
    return new MemberRequest(versions, groups, pivots);
  }
}
