package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Locale;
import nearjoin.records.tokens.NamedColumn;

/**
 * A column for whose sake an office's records miss their pairs.
 *
 * @param records how many do
 */
public record UnreadColumn(
    @JsonProperty("name") NamedColumn name,
    @JsonProperty("cause") Cause cause,
    @JsonProperty("records") long records) {

  public enum Cause {
    /** The role cannot read a large share of its values. */
    @JsonProperty("unreadable")
    UNREADABLE,
    /** Records lack a value that such records used to have. */
    @JsonProperty("stopped")
    STOPPED,
    /** The map gives the role columns, and no record has a value there. */
    @JsonProperty("empty")
    EMPTY
  }

  /** A clause that names no office. */
  public String inWords() {
    String count = String.format(Locale.ROOT, "%,d record%s", records, records == 1 ? "" : "s");
    return switch (cause) {
      case UNREADABLE -> name.inWords() + " cannot read its value in " + count;
      case STOPPED -> name.inWords() + " is no longer read in " + count;
      case EMPTY -> name.inWords() + " has no value in any of " + count;
    };
  }
}
