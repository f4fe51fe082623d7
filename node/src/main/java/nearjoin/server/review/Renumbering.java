package nearjoin.server.review;

import java.util.Optional;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.verdicts.model.RunSubjects;

/**
 * An erasure gives a run's clusters other numbers. From then on, a write that rests on a number
 * must show that its author saw the new ones: by the result's digest, or by a revision. For that,
 * each revision of such a run is masked with a hash of its subject's records.
 */
public record Renumbering(Review review) {
  /** JavaScript's numbers hold 53 bits exactly. The highest is set, so that no mask is small. */
  private static final long HIGHEST_BIT = 1L << 52;

  /** For a write that names a cluster by number, and does not name the digest. */
  public void requireNone() {
    if (review.pinned().renumbered()) {
      throw new NearjoinException(
          ErrorCode.SUPERSEDED,
          "An erasure has renumbered the clusters of run %d. Nothing was saved. List them again, and pass on the list's 'digest'."
              .formatted(review.run()));
    }
  }

  /** The revision without its mask, unless it was read on other records or before the erasure. */
  public Optional<Long> unmasked(int[] subject, long revision) {
    return Optional.of(revision ^ maskOf(subject))
        .filter(stored -> stored <= review.verdicts().revision(subject));
  }

  long masked(int[] subject, long storedRevision) {
    return storedRevision ^ maskOf(subject);
  }

  private long maskOf(int[] subject) {
    if (!review.pinned().renumbered()) {
      return 0;
    }
    long records =
        new RunSubjects(review.pinned().report(), review.result()).of(subject).key().all();
    return HIGHEST_BIT | (Hashes.mix(records) & (HIGHEST_BIT - 1));
  }
}
