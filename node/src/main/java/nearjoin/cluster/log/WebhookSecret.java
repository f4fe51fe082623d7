package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.security.SecureRandom;
import java.util.Base64;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.codec.digest.HmacAlgorithms;
import org.apache.commons.codec.digest.HmacUtils;

/** A symmetric key of the Standard Webhooks convention: {@code whsec_}, then the key in base64. */
public record WebhookSecret(@JsonProperty("text") String text) {
  private static final String PREFIX = "whsec_";
  private static final int LEAST_BYTES = 24;
  private static final int USUAL_BYTES = 32;
  private static final int MOST_BYTES = 64;

  public WebhookSecret {
    int bytes = keyOf(text).length;
    if (bytes < LEAST_BYTES || bytes > MOST_BYTES) {
      throw malformed();
    }
  }

  public static WebhookSecret random() {
    byte[] key = new byte[USUAL_BYTES];
    new SecureRandom().nextBytes(key);
    return new WebhookSecret(PREFIX + Base64.getEncoder().encodeToString(key));
  }

  /** One item of the header {@code webhook-signature}. */
  public String sign(String id, long epochSeconds, String body) {
    byte[] mac =
        new HmacUtils(HmacAlgorithms.HMAC_SHA_256, keyOf(text))
            .hmac(id + "." + epochSeconds + "." + body);
    return "v1," + Base64.getEncoder().encodeToString(mac);
  }

  /** Entries may be printed in a node's log. */
  @Override
  public String toString() {
    return PREFIX + "...";
  }

  private static byte[] keyOf(String text) {
    if (!text.startsWith(PREFIX)) {
      throw malformed();
    }
    try {
      return Base64.getDecoder().decode(text.substring(PREFIX.length()));
    } catch (IllegalArgumentException _) {
      throw malformed();
    }
  }

  private static NearjoinException malformed() {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        "A webhook's secret is %s and then %d to %d random bytes in base64."
            .formatted(PREFIX, LEAST_BYTES, MOST_BYTES));
  }
}
