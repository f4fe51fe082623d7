package nearjoin.server.node.membership;

import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The numbers by which a process knows its own checks of its address. Each is new, since a copy of
 * the machine's memory shares all that was drawn before.
 */
final class OwnClaims {
  /** Far more than can be under way, so that a late one is not taken for a duplicate's. */
  private static final int REMEMBERED = 256;

  private final SecureRandom random = new SecureRandom();
  private final SequencedSet<Long> recent = new LinkedHashSet<>();

  synchronized long next() {
    // A copy may share the generator's state too.
    long claim = random.nextLong() ^ System.nanoTime();
    recent.add(claim);
    if (recent.size() > REMEMBERED) {
      recent.removeFirst();
    }
    return claim;
  }

  synchronized boolean includes(long claim) {
    return recent.contains(claim);
  }
}
