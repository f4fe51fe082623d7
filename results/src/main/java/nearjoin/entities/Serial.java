package nearjoin.entities;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * An entity's id, or a cursor of the feed, such as {@code 9f3c0a1b2c3d4e5f-12-345}.
 *
 * @param issuer is drawn for each publication, since voters that lose state may reach the same run
 *     again
 * @param count an id's place among those that the run issued, or how many of the run's changes come
 *     before a cursor
 */
public record Serial(long issuer, long run, int count) {
  private static final Pattern FORM =
      Pattern.compile("([0-9a-f]{16})-(0|[1-9]\\d{0,8})-(0|[1-9]\\d{0,8})");

  /**
   * Throws {@code BAD_INPUT} for text of another form.
   *
   * @param what names it in the message
   */
  public static Serial parse(String text, String what) {
    Matcher match = FORM.matcher(text);
    if (!match.matches()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "%s looks like 9f3c0a1b2c3d4e5f-12-345; found '%s'.".formatted(what, text));
    }
    return new Serial(
        HexFormat.fromHexDigitsToLong(match.group(1)),
        Long.parseLong(match.group(2)),
        Integer.parseInt(match.group(3)));
  }

  /** An id as files hold it, without its issuer. An older id has a smaller number. */
  static long number(long run, int count) {
    return run << Integer.SIZE | count;
  }

  static long runOf(long number) {
    return number >>> Integer.SIZE;
  }

  @JsonValue
  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(issuer) + "-" + run + "-" + count;
  }
}
