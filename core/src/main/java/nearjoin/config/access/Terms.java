package nearjoin.config.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a credential's role leaves open.
 *
 * @param plainWrites whether it may replace, delete and revive records without a fencing token, as
 *     far as earlier releases know
 * @param renewsItself whether a writer may replace its own secret, and so put off its expiry
 * @param lifetimeMillis how long a renewal lasts, or 0 if nobody knows
 * @param plainWritesGranted whether an admin has given those. From cluster version 4 on, only this
 *     counts
 */
public record Terms(
    @JsonProperty("plainWrites") boolean plainWrites,
    @JsonProperty("renewsItself") boolean renewsItself,
    @JsonProperty("lifetimeMillis") long lifetimeMillis,
    @JsonProperty("plainWritesGranted") @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean plainWritesGranted) {
  public static final Duration DEFAULT_LIFETIME = Duration.ofDays(365);

  /** Those of a credential that states none, as all do that were made before cluster version 3. */
  public static final Terms UNSTATED = new Terms(true, true, DEFAULT_LIFETIME.toMillis(), false);

  /** For a credential of release 0.5.0, which stored only the end of its life. */
  static final Terms OF_UNKNOWN_LIFETIME = new Terms(true, false, 0, false);

  static final Terms OF_ONE_YEAR = OF_UNKNOWN_LIFETIME.lasting(DEFAULT_LIFETIME.toMillis());

  /** A null leaves that term as it is. */
  public record Change(
      @JsonProperty("plainWrites") @Nullable Boolean plainWrites,
      @JsonProperty("renewsItself") @Nullable Boolean renewsItself) {}

  /** For a new credential, which takes fencing tokens unless the wishes say otherwise. */
  public static Terms of(Role role, Duration lifetime, Change wishes) {
    return new Terms(!role.writesRecords(), true, lifetime.toMillis(), false).with(role, wishes);
  }

  Terms with(Role role, Change change) {
    if (change.plainWrites != null && !role.writesRecords()) {
      throw Credential.refusal("Only a writer or an admin writes records, plainly or not.");
    } else if (change.renewsItself != null && role != Role.WRITER) {
      throw Credential.refusal("Only a writer's credential can renew itself.");
    }
    return new Terms(
        Objects.requireNonNullElse(change.plainWrites, plainWrites),
        Objects.requireNonNullElse(change.renewsItself, renewsItself),
        lifetimeMillis,
        Objects.requireNonNullElse(change.plainWrites, plainWritesGranted));
  }

  public boolean hasLifetime() {
    return lifetimeMillis != 0;
  }

  public Terms lasting(long millis) {
    return new Terms(plainWrites, renewsItself, millis, plainWritesGranted);
  }

  /** As a voter before cluster version 4 holds them. */
  public Terms withoutGrant() {
    return new Terms(plainWrites, renewsItself, lifetimeMillis, false);
  }
}
