package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.net.URI;
import java.net.http.HttpRequest;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.pki.Certificates;
import org.jspecify.annotations.Nullable;

/**
 * Where the webhook's messages go.
 *
 * @param authority the certificates to trust for HTTPS, as PEM, or null for the system's
 */
public record WebhookReceiver(
    @JsonProperty("url") String url, @JsonProperty("authority") @Nullable String authority) {
  private static final int LONGEST_URL = 2000;
  private static final int HIGHEST_PORT = 65_535;

  /** Checks what an admin has typed. */
  public static WebhookReceiver of(String url, @Nullable String authority) {
    if (!isUsable(url)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A webhook's address is an https:// or http:// URL of up to %d characters, without a user name or password."
              .formatted(LONGEST_URL));
    }
    return new WebhookReceiver(
        url, authority == null ? null : Certificates.pem(Certificates.parseAll(authority)));
  }

  public static boolean isUsable(String url) {
    try {
      URI uri = HttpRequest.newBuilder(URI.create(url)).build().uri();
      return url.length() <= LONGEST_URL
          && uri.getUserInfo() == null
          && uri.getPort() <= HIGHEST_PORT;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
