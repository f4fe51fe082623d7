package nearjoin.server.enrolment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.security.MessageDigest;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.cluster.log.Member;
import nearjoin.config.access.Credential;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.enrolment.EnrolmentRequest;
import org.jspecify.annotations.Nullable;

/**
 * An admin's leave for one office to get certificates.
 *
 * @param secretHashes more than one if the request was repeated. They have one use between them
 * @param requestKey from the request's {@code Idempotency-Key}
 * @param joining what makes the office a member; null if it is one already
 * @param used null until the token has been used
 */
record Invitation(
    List<String> secretHashes,
    @Nullable Long requestKey,
    String by,
    long expiresAtMillis,
    @Nullable Member joining,
    Basis basis,
    @Nullable Use used) {
  private static final int MOST_REPEATS = 100;

  /**
   * How things stood when the admin gave leave. A later act against the office or the admin ends
   * it.
   *
   * @param member null if the office was none
   * @param inviter null, like its hash, if an earlier release could not tell
   * @param inviterHash of the secret that it showed
   * @param inviterAt the voter to ask about that secret; null if this node can tell
   */
  record Basis(
      @Nullable Member member,
      @Nullable Long retiredAtMillis,
      Set<String> revoked,
      @Nullable Credential inviter,
      @Nullable String inviterHash,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String inviterAt) {}

  /**
   * Kept so that an office whose answer was lost gets the same certificates again.
   *
   * @param https null for an API without HTTPS
   * @param joined whether the office has been given its addresses, which a repeat must not do again
   */
  record Use(EnrolmentRequest request, String node, @Nullable String https, boolean joined) {
    Use afterJoining() {
      return new Use(request, node, https, true);
    }
  }

  boolean isFor(String secret) {
    byte[] shown = HashedCredential.hash(secret).getBytes(UTF_8);
    return secretHashes.stream().anyMatch(it -> MessageDigest.isEqual(it.getBytes(UTF_8), shown));
  }

  /**
   * A repeat of the same request ends no token, since either answer may be the one that arrives.
   */
  Invitation after(Invitation last) {
    if (requestKey == null
        || !requestKey.equals(last.requestKey)
        || !Objects.equals(basis.inviterHash, last.basis.inviterHash)
        || !Objects.equals(joining, last.joining)) {
      return this;
    }
    List<String> all =
        Stream.concat(secretHashes.stream(), last.secretHashes.stream())
            .limit(MOST_REPEATS)
            .toList();
    return new Invitation(all, requestKey, by, expiresAtMillis, joining, last.basis, last.used);
  }

  Invitation usedAs(Use use) {
    return new Invitation(secretHashes, requestKey, by, expiresAtMillis, joining, basis, use);
  }
}
