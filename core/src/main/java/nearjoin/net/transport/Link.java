package nearjoin.net.transport;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * A thin link to imitate, written {@code RATE[/DELAY[/JITTER]]}, such as {@code 10mbit/40ms/5ms}.
 *
 * @param rate holds for all peers together, in each direction
 * @param delayMs is added to what the node sends, so a round trip takes the sum of two nodes'
 *     delays
 * @param jitterMs the most that is added to the delay at random
 */
public record Link(Rate rate, int delayMs, int jitterMs) {
  private static final Pattern FORM =
      Pattern.compile("([^/]+)(?:/([0-9]{1,4})ms(?:/([0-9]{1,4})ms)?)?");

  public static Link parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A link is RATE[/DELAY[/JITTER]], such as 10mbit/40ms; found '" + text + "'.");
    }
    return new Link(Rate.parse(parts.group(1)), millis(parts, 2), millis(parts, 3));
  }

  @Override
  public String toString() {
    return rate + "/" + delayMs + "ms" + (jitterMs == 0 ? "" : "/" + jitterMs + "ms");
  }

  private static int millis(Matcher parts, int group) {
    return parts.group(group) == null ? 0 : Integer.parseInt(parts.group(group));
  }
}
