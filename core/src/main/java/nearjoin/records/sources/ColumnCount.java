package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * What some of an office's records have in one column.
 *
 * @param records those that a rule which names the column is for
 * @param unreadable of the filled ones
 */
public record ColumnCount(
    @JsonProperty("records") long records,
    @JsonProperty("filled") long filled,
    @JsonProperty("unreadable") long unreadable) {
  static final ColumnCount NONE = new ColumnCount(0, 0, 0);

  long read() {
    return filled - unreadable;
  }

  double shareRead() {
    return records == 0 ? 0 : (double) read() / records;
  }

  double shareUnreadable() {
    return filled == 0 ? 0 : (double) unreadable / filled;
  }
}
