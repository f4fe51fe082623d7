package nearjoin.config.enrolment;

import java.io.IOException;
import java.net.URI;
import java.util.Base64;
import java.util.Objects;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import org.jspecify.annotations.Nullable;

/**
 * What an invited office is handed. Its text is {@code nje1_} and the JSON of these fields in
 * URL-safe Base64, which survives being pasted.
 *
 * @param url the API of the voter that holds the authority
 * @param serverKey the hash of that API's key, by which the office knows it before it shows the
 *     secret; null if the API is plain HTTP on loopback
 */
public record EnrolmentToken(String office, URI url, @Nullable String serverKey, String secret) {
  private static final String PREFIX = "nje1_";

  public static EnrolmentToken parse(String text) {
    try {
      String token = text.replaceAll("[\\s\\uFEFF]", "");
      if (token.startsWith(PREFIX)) {
        EnrolmentToken parsed =
            Json.MAPPER.readValue(
                Base64.getUrlDecoder().decode(token.substring(PREFIX.length())),
                EnrolmentToken.class);
        if (parsed != null
            && Stream.of(parsed.office, parsed.url, parsed.secret).allMatch(Objects::nonNull)) {
          return parsed;
        }
      }
      throw new IOException("no token");
    } catch (IOException | IllegalArgumentException _) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "That is not a whole enrolment token. `nearjoin office invite` prints one, which starts with "
              + PREFIX
              + ".");
    }
  }

  public String text() {
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(Json.bytes(this));
  }

  /** Leaves the secret out. */
  @Override
  public String toString() {
    return office + " at " + url;
  }
}
