package nearjoin.config.access;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A new secret for a credential. It carries its time, so that every voter applies it alike.
 *
 * @param lifetimeMillis null for as long as the last secret was made for
 * @param overlapMillis how long the earlier secrets go on working, unless they expire before that
 */
public record Renewal(
    @JsonProperty("sha256") String sha256,
    @JsonProperty("atMillis") long atMillis,
    @JsonProperty("lifetimeMillis") @Nullable Long lifetimeMillis,
    @JsonProperty("overlapMillis") long overlapMillis) {
  /** So long before its end, a secret is due for renewal. That is well before anybody is warned. */
  public static final Duration LEAD = Duration.ofDays(60);

  /** A null overlap lets a secret that was due work until its end. None outlasts the lifetime. */
  public static Renewal of(
      String sha256, Instant now, @Nullable Duration lifetime, @Nullable Duration overlap) {
    return new Renewal(
        sha256,
        now.toEpochMilli(),
        lifetime == null ? null : lifetime.toMillis(),
        Math.min(
            Objects.requireNonNullElse(overlap, LEAD).toMillis(),
            lifetime == null ? Long.MAX_VALUE : lifetime.toMillis()));
  }
}
