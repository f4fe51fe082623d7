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
   */
  public record SessionInit(OfficePlan plan, String orderSource, boolean wholeShard) {
    /** A source never fetches from another, or two could wait for each other. */
    public static SessionInit of(
        OfficePlan plan, int office, List<String> sources, boolean wholeShard) {
      String source =
          sources.contains(plan.name()) ? plan.name() : sources.get(office % sources.size());
      return new SessionInit(plan, source, wholeShard);
    }
  }

  public ByteWriter write() {
    ByteWriter out = generation.write(new ByteWriter());
    out.fixed(orderDigest, Long.BYTES).number(shard).number(attempt).flag(init != null);
    if (init != null) {
      init.plan().write(out);
      out.text(init.orderSource()).flag(init.wholeShard());
    }
    return out;
  }

  public static Envelope read(ByteReader in) {
    return new Envelope(
        Generation.read(in),
        in.fixed(Long.BYTES),
        in.smallNumber(),
        in.smallNumber(),
        in.flag() ? new SessionInit(OfficePlan.read(in), in.text(), in.flag()) : null);
  }
}
