package nearjoin.join.postings.owner;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.postings.messages.Generation;
import nearjoin.join.postings.messages.OfficePlan;

/**
 * The leader's instruction to find one shard's candidates.
 *
 * @param baseState names the state that the base run's owner of this shard saved
 * @param orderSources the nodes among which the offices share out their fetching of the order
 * @param offices in order of name; an office's number is its index here
 * @param modelsSketches whether every node knows that code. If not, the message ends before it
 * @param byLists likewise, for the codes of cluster version 5
 */
public record ShardTask(
    Generation generation,
    long orderDigest,
    int shard,
    long baseState,
    List<String> orderSources,
    List<OfficePlan> offices,
    boolean modelsSketches,
    boolean byLists) {

  public byte[] encode() {
    ByteWriter out = generation.write(new ByteWriter());
    out.fixed(orderDigest, Long.BYTES).number(shard).fixed(baseState, Long.BYTES);
    out.list(orderSources, out::text).list(offices, plan -> plan.write(out));
    if (modelsSketches || byLists) {
      out.flag(modelsSketches);
    }
    return (byLists ? out.flag(true) : out).toBytes();
  }

  public static ShardTask read(ByteReader in) {
    return new ShardTask(
        Generation.read(in),
        in.fixed(Long.BYTES),
        in.smallNumber(),
        in.fixed(Long.BYTES),
        in.list(in::text),
        in.list(() -> OfficePlan.read(in)),
        in.remaining() > 0 && in.flag(),
        in.remaining() > 0 && in.flag());
  }
}
