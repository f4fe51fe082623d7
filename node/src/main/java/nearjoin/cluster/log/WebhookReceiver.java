package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.pki.Certificates;
import nearjoin.net.transport.Address;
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
      parse(url)
          .filter(it -> "https".equalsIgnoreCase(it.getScheme()))
          .ifPresent(Address::requireCertifiableName);
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A webhook's address is an https:// or http:// URL of up to %d characters, without a user name or password."
              .formatted(LONGEST_URL));
    }
    return new WebhookReceiver(
        url, authority == null ? null : Certificates.pem(Certificates.parseAll(authority)));
  }

  public static boolean isUsable(String url) {
    // Containers' names have underscores, which do no harm without TLS, but are no host to a URI.
    boolean plain = url.regionMatches(true, 0, "http:", 0, 5);
    return url.length() <= LONGEST_URL
        && parse(plain ? url.replace('_', 'x') : url)
            .filter(it -> plain || "https".equalsIgnoreCase(it.getScheme()))
            .filter(it -> it.getHost() != null && it.getUserInfo() == null)
            .filter(it -> it.getPort() <= HIGHEST_PORT)
            .isPresent();
  }

  private static Optional<URI> parse(String url) {
    try {
      return Optional.of(new URI(url));
    } catch (URISyntaxException _) {
      return Optional.empty();
    }
  }
}
