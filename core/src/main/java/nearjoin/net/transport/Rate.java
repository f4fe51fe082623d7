package nearjoin.net.transport;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** A link's speed, written as tc writes it: {@code 512kbit}, {@code 2.5mbit}, {@code 1gbit}. */
public record Rate(long kilobitsPerSecond) {
  private static final Pattern FORM = Pattern.compile("([0-9]{1,7}(?:\\.[0-9]{1,3})?)([kmg])bit");
  private static final long LEAST_KILOBITS = 64;

  public Rate {
    if (kilobitsPerSecond < LEAST_KILOBITS) {
      throw refusal(kilobitsPerSecond + "kbit");
    }
  }

  public static Rate parse(String text) {
    Matcher parts = FORM.matcher(text.toLowerCase(Locale.ROOT));
    if (!parts.matches()) {
      throw refusal(text);
    }
    int zeros = 3 * "kmg".indexOf(parts.group(2));
    return new Rate(new BigDecimal(parts.group(1)).movePointRight(zeros).longValue());
  }

  long nanosFor(long bytes) {
    return bytes * Byte.SIZE * 1_000_000 / kilobitsPerSecond;
  }

  long bytesIn(Duration time) {
    return kilobitsPerSecond * time.toMillis() / Byte.SIZE;
  }

  @Override
  public String toString() {
    return kilobitsPerSecond % 1000 == 0
        ? kilobitsPerSecond / 1000 + "mbit"
        : kilobitsPerSecond + "kbit";
  }

  private static NearjoinException refusal(String found) {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        "A rate is at least 64kbit, such as 512kbit, 10mbit or 1gbit; found '" + found + "'.");
  }
}
