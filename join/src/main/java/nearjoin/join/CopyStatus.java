package nearjoin.join;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.stream.Stream;

/**
 * A node's part in the cells' second copies.
 *
 * @param held how many whole copies it keeps as a standby
 * @param bytes the disk that its copies take
 * @param lacking a sentence for each of its own cells that has no copy
 * @param hasSlice whether it keeps a slice of any cell
 */
public record CopyStatus(
    @JsonProperty("held") int held,
    @JsonProperty("bytes") long bytes,
    @JsonProperty("lacking") List<String> lacking,
    @JsonProperty("hasSlice") boolean hasSlice) {
  public static final CopyStatus NONE = new CopyStatus(0, 0, List.of(), false);
  public static final CopyStatus SLICE = new CopyStatus(0, 0, List.of(), true);

  public CopyStatus plus(CopyStatus other) {
    return new CopyStatus(
        held + other.held,
        bytes + other.bytes,
        Stream.concat(lacking.stream(), other.lacking.stream()).toList(),
        hasSlice || other.hasSlice);
  }
}
