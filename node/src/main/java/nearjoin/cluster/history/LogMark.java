package nearjoin.cluster.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * The run log's position after one change.
 *
 * @param era rises whenever an operator gives up what the log may have lost
 * @param epoch that of the roster, which is new whenever the log may have gone back
 * @param count of the changes so far
 * @param hash a running one, over their entries
 */
public record LogMark(
    @JsonProperty("era") long era,
    @JsonProperty("epoch") long epoch,
    @JsonProperty("count") long count,
    @JsonProperty("hash") long hash) {

  public static final LogMark NONE = new LogMark(0, 0, 0, 0);

  public static LogMark read(ByteReader in) {
    return new LogMark(in.number(), in.number(), in.number(), in.fixed(Long.BYTES));
  }

  public ByteWriter write(ByteWriter out) {
    return out.number(era).number(epoch).number(count).fixed(hash, Long.BYTES);
  }

  boolean sharesEpochWith(LogMark other) {
    return era == other.era && epoch == other.epoch;
  }
}
