package nearjoin.cluster.log.ratis;

/**
 * Keeps two histories of the run log from sharing a term.
 *
 * <p>Raft takes two entries of one term and index for the same entry. That holds only while a
 * majority remembers the terms that it has used. Where it may not, at a founding or after most
 * voters lost their logs, the voters begin an <em>epoch</em>: they skip to a term whose high bits
 * are the time in milliseconds. The logs of release 0.3.0 and earlier lie in epoch 0.
 *
 * <p>When all voters have restarted, all their disks may have gone back together, and a newer one
 * may return later. So they begin an epoch then too. It is a <em>restart's</em> epoch, whose terms
 * have the highest of the low bits set: as far as the voters can tell, nothing was lost before it.
 *
 * <p>The next bit marks an epoch after a <em>loss</em>: most logs are missing, or all end too
 * early.
 */
final class Epochs {
  private static final int TERM_BITS = 20;

  private static final long AFTER_RESTART = 1L << (TERM_BITS - 1);

  private static final long AFTER_LOSS = AFTER_RESTART >> 1;

  /** The year 2109. However wrong a clock is, it must leave room for later epochs. */
  private static final long LATEST_MILLIS = 1L << 42;

  private Epochs() {}

  static long of(long term) {
    return term >> TERM_BITS;
  }

  static long firstTerm(long epoch) {
    return epoch << TERM_BITS;
  }

  static long firstTermAfterRestart(long epoch) {
    return firstTerm(epoch) | AFTER_RESTART;
  }

  static boolean isOfARestart(long term) {
    return (term & AFTER_RESTART) != 0;
  }

  static long firstTermAfterLoss(long epoch) {
    return firstTerm(epoch) | AFTER_LOSS;
  }

  static boolean isOfALoss(long term) {
    return (term & AFTER_LOSS) != 0;
  }

  static long at(long millis) {
    return Math.clamp(millis, 1, LATEST_MILLIS);
  }
}
