package nearjoin.server.enrolment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Set;
import nearjoin.cluster.log.Member;
import nearjoin.config.access.Credential;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.enrolment.EnrolmentRequest;
import org.jspecify.annotations.Nullable;

/**
 * An admin's leave for one office to get certificates.
 *
 * @param joining what makes the office a member; null if it is one already
 * @param used null until the token has been used
 */
record Invitation(
    String secretHash,
    String by,
    long expiresAtMillis,
    @Nullable Member joining,
    Basis basis,
    @Nullable Use used) {

  /**
   * How things stood when the admin gave leave. A later act against the office or the admin ends
   * it.
   *
   * @param member null if the office was none
   * @param inviter null if only another node's file has that credential
   * @param inviterHash of its secret, since another may be given the same name and role
   */
  record Basis(
      @Nullable Member member,
      @Nullable Long retiredAtMillis,
      Set<String> revoked,
      @Nullable Credential inviter,
      @Nullable String inviterHash) {}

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
    return MessageDigest.isEqual(
        secretHash.getBytes(UTF_8), HashedCredential.hash(secret).getBytes(UTF_8));
  }

  Invitation usedAs(Use use) {
    return new Invitation(secretHash, by, expiresAtMillis, joining, basis, use);
  }
}
