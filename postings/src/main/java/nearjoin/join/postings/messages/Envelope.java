package nearjoin.join.postings.messages;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The head of every request about a shard.
 *
 * @param attempt a higher one fences the shard's earlier owners
 * @param init sent with the first request, and again to an office that has restarted since
 */
public record Envelope(
    Generation generation, long orderDigest, int shard, int attempt, @Nullable SessionInit init) {

  /**
   * All that an office needs to answer.
   *
   * @param orderSource the node to fetch the token order from, so that owners share that load
   * @param wholeShard the owner has no earlier state, so every posting is new to it
   * @param byLists whether answers use the {@link ListModel} and gaps between names, which came
   *     with cluster version 5
   */
  public record SessionInit(
      OfficePlan plan, String orderSource, boolean wholeShard, boolean byLists) {
    /** A source never fetches from another, or two could wait for each other. */
    public static SessionInit of(
        OfficePlan plan, int office, List<String> sources, boolean wholeShard, boolean byLists) {
      String source =
          sources.contains(plan.name()) ? plan.name() : sources.get(office % sources.size());
      return new SessionInit(plan, source, wholeShard, byLists);
    }

    private static SessionInit read(ByteReader in) {
      OfficePlan plan = OfficePlan.read(in);
      String source = in.text();
      int flags = in.below(4);
      return new SessionInit(plan, source, (flags & 1) != 0, (flags & 2) != 0);
    }
  }

  public ByteWriter write() {
    ByteWriter out = generation.write(new ByteWriter());
    out.fixed(orderDigest, Long.BYTES).number(shard).number(attempt).flag(init != null);
    if (init != null) {
      init.plan().write(out);
      out.text(init.orderSource()).number((init.wholeShard() ? 1 : 0) | (init.byLists() ? 2 : 0));
    }
    return out;
  }

  public static Envelope read(ByteReader in) {
    return new Envelope(
        Generation.read(in),
        in.fixed(Long.BYTES),
        in.smallNumber(),
        in.smallNumber(),
        in.flag() ? SessionInit.read(in) : null);
  }
}
