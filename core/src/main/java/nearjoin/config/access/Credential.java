package nearjoin.config.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * The holder of a secret. The last three parts are left out of JSON when absent, since a file's
 * checksum covers its JSON form.
 *
 * @param office a writer's, clerk's or checker's office; null for the other roles
 * @param offices those to which an auditor is limited; null for all
 * @param statedTerms null for {@link Terms#UNSTATED}, so that older nodes can hold the credential
 */
public record Credential(
    @JsonProperty("name") String name,
    @JsonProperty("role") Role role,
    @JsonProperty("office") @Nullable String office,
    @JsonProperty("offices") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable List<String> offices,
    @JsonProperty("expiresAtMillis") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Long expiresAtMillis,
    @JsonProperty("terms") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Terms statedTerms) {
  public Credential {
    statedTerms = Terms.UNSTATED.equals(statedTerms) ? null : statedTerms;
    checkName(name);
    if (role.belongsToAnOffice() != (office != null)) {
      throw refusal(
          "A writer's, clerk's or checker's credential names one office, and no other does.");
    }
    if (offices != null && (role != Role.AUDITOR || offices.isEmpty())) {
      throw refusal("Only an auditor can be limited to offices, and to one at least.");
    }
  }

  public Credential(String name, Role role, @Nullable String office) {
    this(name, role, office, null, null, null);
  }

  /** Takes the offices as the role needs them: one of its own, or a list as a limit. */
  public static Credential of(
      String name, Role role, List<String> offices, @Nullable Long expiresAtMillis) {
    boolean own = role.belongsToAnOffice() && offices.size() == 1;
    return new Credential(
        name,
        role,
        own ? offices.getFirst() : null,
        own || offices.isEmpty() ? null : offices,
        expiresAtMillis,
        null);
  }

  public Credential with(Terms terms) {
    return new Credential(name, role, office, offices, expiresAtMillis, terms);
  }

  /**
   * In a file, an end without terms stands for release 0.5.0 and an unknown lifetime. These terms
   * allow the same as none.
   */
  public Credential withLifetimeStated() {
    return statedTerms == null && expiresAtMillis != null ? with(Terms.OF_ONE_YEAR) : this;
  }

  Credential expiringAt(@Nullable Long millis) {
    return new Credential(name, role, office, offices, millis, statedTerms);
  }

  public Terms terms() {
    return Objects.requireNonNullElse(statedTerms, Terms.UNSTATED);
  }

  /**
   * {@code upgrading} says that the cluster version is below 4, so that no grant can be logged yet.
   */
  public boolean writesPlainly(boolean upgrading) {
    return role.writesRecords()
        && (upgrading ? terms().plainWrites() : terms().plainWritesGranted());
  }

  /** One without terms is from a release in which every expiry was final. */
  public boolean mayRenewItself() {
    return role == Role.WRITER && statedTerms != null && statedTerms.renewsItself();
  }

  /** When a credential that may renew itself should. A short-lived one does at half its life. */
  public Optional<Instant> renewalDue() {
    long lead = Math.min(Renewal.LEAD.toMillis(), terms().lifetimeMillis() / 2);
    return expiry().filter(_ -> mayRenewItself()).map(end -> end.minusMillis(lead));
  }

  /** Whether the two differ at most by a renewal or a change of terms. */
  public boolean hasHolderOf(Credential other) {
    return name.equals(other.name) && role == other.role && scope().equals(other.scope());
  }

  public static String checkName(String name) {
    if (!name.matches("[\\p{L}\\p{N}][\\p{L}\\p{N}._@-]{0,63}")) {
      throw refusal(
          "A credential's name has 1 to 64 letters, digits or . _ @ -; found '" + name + "'.");
    }
    return name;
  }

  /** The offices to which the holder is bound or limited. Empty if there is no limit. */
  public List<String> scope() {
    return office != null ? List.of(office) : Objects.requireNonNullElse(offices, List.of());
  }

  public Optional<Instant> expiry() {
    return Optional.ofNullable(expiresAtMillis).map(Instant::ofEpochMilli);
  }

  static NearjoinException refusal(String message) {
    return new NearjoinException(ErrorCode.BAD_INPUT, message);
  }
}
