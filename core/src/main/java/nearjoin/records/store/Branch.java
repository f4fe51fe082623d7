package nearjoin.records.store;

import com.fasterxml.jackson.annotation.JsonProperty;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * A stretch of an office's writes that one process made, like a timeline in PostgreSQL. A store
 * that has gone back gives its sequence numbers out again, but in another branch. So a branch and a
 * sequence number name one write, even after retention has dropped its running hash.
 *
 * <pre>
 * id (8)   parent (8)   after   hash of the history up to there (8)   witnessed
 * </pre>
 *
 * @param id random, and never {@link #NONE}
 * @param parent the branch of write {@code after}
 * @param after the last write before this branch
 * @param witnessed at most {@code after}. No other node had vouched for the parent's later writes,
 *     so a process that was resumed from a snapshot of its memory may have made them twice
 */
public record Branch(
    @JsonProperty("id") long id,
    @JsonProperty("parent") long parent,
    @JsonProperty("after") long after,
    @JsonProperty("afterHash") long afterHash,
    @JsonProperty("witnessed") long witnessed) {
  /** Stands for the writes from before the store's first branch. Only a hash tells those apart. */
  public static final long NONE = 0;

  public Branch {
    if (id == NONE || witnessed > after) {
      throw ByteReader.malformed("a branch without an id, or witnessed past its start");
    }
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().fixed(id, Long.BYTES).fixed(parent, Long.BYTES);
    return out.number(after).fixed(afterHash, Long.BYTES).number(witnessed).toBytes();
  }

  static Branch decode(Frame frame) {
    ByteReader in = frame.reader();
    return new Branch(
        in.fixed(Long.BYTES), in.fixed(Long.BYTES), in.number(), in.fixed(Long.BYTES), in.number());
  }
}
