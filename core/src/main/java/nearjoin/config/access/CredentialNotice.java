package nearjoin.config.access;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A credential that an operator should hear of.
 *
 * @param expiresAtMillis null unless it has expired, or will soon
 */
public record CredentialNotice(
    @JsonProperty("name") String name,
    @JsonProperty("expiresAtMillis") @Nullable Long expiresAtMillis,
    @JsonProperty("plainWrites") boolean plainWrites) {
  public static final Duration WARNING = Duration.ofDays(30);

  public static List<CredentialNotice> among(
      List<HashedCredential> credentials, Instant now, boolean upgrading) {
    return credentials.stream()
        .map(HashedCredential::credential)
        .map(
            it ->
                new CredentialNotice(
                    it.name(),
                    it.expiry()
                        .filter(now.plus(WARNING)::isAfter)
                        .map(Instant::toEpochMilli)
                        .orElse(null),
                    it.writesPlainly(upgrading)))
        .filter(it -> it.expiresAtMillis != null || it.plainWrites)
        .toList();
  }
}
