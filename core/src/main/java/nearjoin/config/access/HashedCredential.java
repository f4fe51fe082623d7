package nearjoin.config.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * A credential as nodes keep it: with the hash of its secret.
 *
 * @param formerSecrets those that renewals have replaced, which work until they expire. They stay
 *     under the one name, so that its revocation ends them all
 */
public record HashedCredential(
    @JsonProperty("credential") Credential credential,
    @JsonProperty("sha256") String sha256,
    @JsonProperty("formerSecrets") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable List<FormerSecret> formerSecrets) {
  private static final int SECRET_BYTES = 32;
  private static final int MAX_FORMER_SECRETS = 4;

  public record FormerSecret(
      @JsonProperty("sha256") String sha256,
      @JsonProperty("expiresAtMillis") long expiresAtMillis) {}

  public HashedCredential(Credential credential, String sha256) {
    this(credential, sha256, null);
  }

  /** Whether it has anything that a node before cluster version 3 would drop. */
  public boolean needsThirdVersion() {
    return credential.statedTerms() != null
        || formerSecrets != null
        || credential.role() == Role.CHECKER;
  }

  public boolean needsFourthVersion() {
    return credential.terms().plainWritesGranted();
  }

  public HashedCredential beforeFourthVersion() {
    return new HashedCredential(
        credential.with(credential.terms().withoutGrant()), sha256, formerSecrets);
  }

  /** Each secret as a credential of its own. A former one has its own expiry, and cannot renew. */
  public List<HashedCredential> secrets() {
    if (formerSecrets == null) {
      return List.of(this);
    }
    Terms terms = credential.terms();
    Credential former =
        credential.with(
            new Terms(
                terms.plainWrites(), false, terms.lifetimeMillis(), terms.plainWritesGranted()));
    return Stream.concat(
            Stream.of(new HashedCredential(credential, sha256)),
            formerSecrets.stream()
                .map(it -> new HashedCredential(former.expiringAt(it.expiresAtMillis), it.sha256)))
        .toList();
  }

  public boolean hasSecret(String hash) {
    return secrets().stream().anyMatch(it -> it.sha256.equals(hash));
  }

  public HashedCredential with(Terms.Change change) {
    return with(credential.terms().with(credential.role(), change));
  }

  public HashedCredential with(Terms terms) {
    return new HashedCredential(credential.with(terms), sha256, formerSecrets);
  }

  /** For one that may be from release 0.5.0, so that no renewal takes it for one of a year. */
  public HashedCredential withoutPresumedLifetime() {
    return credential.statedTerms() == null && credential.expiry().isPresent()
        ? with(Terms.OF_UNKNOWN_LIFETIME)
        : this;
  }

  /** Its next renewal must say for how long. */
  public HashedCredential withUnknownLifetime() {
    Terms stated = credential.statedTerms();
    return with(stated == null ? Terms.OF_UNKNOWN_LIFETIME : stated.lasting(0));
  }

  /** The name, role and offices stay. One that never expires gets an end only if one is asked. */
  public HashedCredential renewed(Renewal renewal) {
    if (renewal.lifetimeMillis() == null && !credential.terms().hasLifetime()) {
      throw unknownLifetime(credential.name());
    }
    long now = renewal.atMillis();
    List<FormerSecret> former = new ArrayList<>();
    for (HashedCredential secret : secrets()) {
      long end = Objects.requireNonNullElse(secret.credential.expiresAtMillis(), Long.MAX_VALUE);
      if (end > now && renewal.overlapMillis() > 0) {
        former.add(new FormerSecret(secret.sha256, Math.min(end, now + renewal.overlapMillis())));
      }
    }
    if (former.size() > MAX_FORMER_SECRETS) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "%s has %d earlier secrets that still work. An admin ends them by a renewal with --overlap 0s."
              .formatted(credential.name(), MAX_FORMER_SECRETS));
    }
    Terms terms = credential.terms();
    long lifetime = Objects.requireNonNullElse(renewal.lifetimeMillis(), terms.lifetimeMillis());
    boolean endless = credential.expiresAtMillis() == null && renewal.lifetimeMillis() == null;
    return new HashedCredential(
        credential.with(terms.lasting(lifetime)).expiringAt(endless ? null : now + lifetime),
        renewal.sha256(),
        former.isEmpty() ? null : List.copyOf(former));
  }

  public static NearjoinException unknownLifetime(String name) {
    return Credential.refusal(
        "Nothing shows for how long %s was made. Say how long it shall last, as in --expires 365d."
            .formatted(name));
  }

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
      for (HashedCredential one : entry.secrets()) {
        if (MessageDigest.isEqual(shown, one.sha256.getBytes(UTF_8))) {
          holder = one.credential;
        }
      }
    }
    return Optional.ofNullable(holder);
  }
}
