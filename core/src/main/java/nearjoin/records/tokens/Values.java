package nearjoin.records.tokens;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** How values are read before they are cut into tokens. */
public enum Values {
  /** The unambiguous spellings of one number, date or truth value give one token. */
  CANONICAL("canonical"),
  /** For registries in which {@code 12.10} is not {@code 12.1}. */
  AS_WRITTEN("as-written");

  private final String spelling;

  Values(String spelling) {
    this.spelling = spelling;
  }

  @JsonCreator
  public static Values parse(String text) {
    return Arrays.stream(values())
        .filter(values -> values.spelling.equals(text))
        .findAny()
        .orElseThrow(
            () ->
                new NearjoinException(
                    ErrorCode.BAD_INPUT,
                    "Values are read as 'canonical' or 'as-written'; found '" + text + "'."));
  }

  @JsonValue
  @Override
  public String toString() {
    return spelling;
  }
}
