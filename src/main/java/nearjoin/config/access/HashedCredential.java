package nearjoin.config.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import nearjoin.common.codec.Hashes;

/** A credential as nodes keep it: with the hash of its secret. */
public record HashedCredential(
    @JsonProperty("credential") Credential credential, @JsonProperty("sha256") String sha256) {
  private static final int SECRET_BYTES = 32;

  public static String newSecret() {
    byte[] random = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(random);
    return "nj_" + Base64.getUrlEncoder().withoutPadding().encodeToString(random);
  }

  /** A fast hash is enough: a secret is 256 random bits, not a password. */
  public static String hash(String secret) {
    return Hashes.sha256Hex(secret.getBytes(UTF_8));
  }

  /** Compares with every entry in constant time, so that timing tells nothing of the secrets. */
  public static Optional<Credential> holderOf(String secret, List<HashedCredential> known) {
    byte[] shown = hash(secret).getBytes(UTF_8);
    Credential holder = null;
    for (HashedCredential entry : known) {
      if (MessageDigest.isEqual(shown, entry.sha256.getBytes(UTF_8))) {
        holder = entry.credential;
      }
    }
    return Optional.ofNullable(holder);
  }
}
