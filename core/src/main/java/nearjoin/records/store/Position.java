package nearjoin.records.store;

import com.fasterxml.jackson.annotation.JsonProperty;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * A point in an office's history.
 *
 * @param incarnation goes up when an operator accepts a loss; sequence numbers may then repeat
 * @param sequence the last write included, or 0 for none
 * @param runningHash covers every write up to {@code sequence}
 * @param records how many records are live
 * @param dataBytes the UTF-8 size of the live records' values
 */
public record Position(
    @JsonProperty("incarnation") int incarnation,
    @JsonProperty("sequence") long sequence,
    @JsonProperty("runningHash") long runningHash,
    @JsonProperty("records") long records,
    @JsonProperty("dataBytes") long dataBytes) {
  /** This form is in stored logs and backups, as well as in messages. */
  public ByteWriter write(ByteWriter out) {
    out.number(incarnation).number(sequence).fixed(runningHash, Long.BYTES);
    return out.number(records).number(dataBytes);
  }

  public static Position read(ByteReader in) {
    return new Position(
        in.smallNumber(), in.number(), in.fixed(Long.BYTES), in.number(), in.number());
  }
}
