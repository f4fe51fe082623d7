package nearjoin.server.enrolment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.security.MessageDigest;
import nearjoin.cluster.log.Member;
import nearjoin.config.OfficeName;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.enrolment.EnrolmentRequest;
import nearjoin.net.pki.Authority;
import org.jspecify.annotations.Nullable;

/**
 * An admin's leave for one office to get certificates, as the authority's folder keeps it.
 *
 * @param joining what makes the office a member; null if it is one already
 * @param used null until the token has been used
 */
record Invitation(
    String secretHash,
    String by,
    long expiresAtMillis,
    @Nullable Member joining,
    @Nullable Use used) {
  /**
   * Kept so that an office whose answer was lost gets the same certificates again.
   *
   * @param https null for an API without HTTPS
   */
  record Use(EnrolmentRequest request, String node, @Nullable String https) {}

  static Path fileOf(Authority authority, String office) {
    return authority.folder().resolve("invitations").resolve(OfficeName.check(office) + ".json");
  }

  boolean isFor(String secret) {
    return MessageDigest.isEqual(
        secretHash.getBytes(UTF_8), HashedCredential.hash(secret).getBytes(UTF_8));
  }

  Invitation usedAs(Use use) {
    return new Invitation(secretHash, by, expiresAtMillis, joining, use);
  }
}
