package nearjoin.join.signatures.runtime;

import java.security.SecureRandom;

/** Names a lineage, chain or log, so that none is taken for an earlier one. */
public final class Nonce {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Nonce() {}

  /** Never 0, which messages use for "none". */
  public static long next() {
    return RANDOM.nextLong() >>> 1 | 1;
  }
}
