package nearjoin.records.tokens;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigDecimal;
import java.math.BigInteger;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** The least Jaccard similarity of a match, as the exact fraction p/q in lowest terms. */
public record Threshold(@JsonProperty("p") int p, @JsonProperty("q") int q) {
  public static final Threshold DEFAULT = new Threshold(4, 5);
  private static final int SCALE = 10_000;

  public Threshold {
    if (p <= 0 || p > q || SCALE % q != 0) {
      throw refusal(p + "/" + q);
    }
  }

  public static Threshold parse(String decimal) {
    if (!decimal.matches("[01]?(\\.[0-9]{1,4}0{0,20})?") || decimal.isEmpty()) {
      throw refusal(decimal);
    }
    int scaled = new BigDecimal(decimal).multiply(BigDecimal.valueOf(SCALE)).intValueExact();
    if (scaled == 0 || scaled > SCALE) {
      throw refusal(decimal);
    }
    int common = BigInteger.valueOf(scaled).gcd(BigInteger.valueOf(SCALE)).intValue();
    return new Threshold(scaled / common, SCALE / common);
  }

  public boolean isMetBy(int overlap, int union) {
    return overlap > 0 && (long) q * overlap >= (long) p * union;
  }

  boolean isAtMost(Threshold other) {
    return isMetBy(other.p, other.q);
  }

  @Override
  public String toString() {
    return BigDecimal.valueOf(p).divide(BigDecimal.valueOf(q)).toPlainString();
  }

  private static NearjoinException refusal(String found) {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        "A threshold is above 0 and at most 1, with up to four decimals, such as 0.8; found '"
            + found
            + "'.");
  }
}
