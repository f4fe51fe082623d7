package nearjoin.history;

/** One way in which a history breaks a promise. */
public record Violation(Kind kind, String detail) {
  /** Each kind belongs to one of the promises in docs/promises.md. */
  public enum Kind {
    /** A result with a missing, false, repeated or wrongly scored pair, or from two runs. */
    WRONG_RESULT,
    /**
     * A complete run that leaves out an office, or a write acknowledged before it was asked for.
     */
    WRONG_CUTOFF,
    LOST_WRITE,
    /** A loss at an office that has lost nothing. */
    FALSE_LOSS,
    /** A read of a run older than one already seen as published. */
    STALE_READ,
    /** A read of a run that is not complete. */
    UNPUBLISHED_READ,
    /** An interim result with a false or repeated pair, or without one that it must have. */
    WRONG_INTERIM,
    /** A verdict that was acknowledged or read, and is later missing or out of its place. */
    LOST_VERDICT,
    /** A verdict that nobody gave, or that is shown on other tokens than those judged. */
    WRONG_VERDICT,
    /** A pair, note or word that outlasts its record's erasure. */
    NOT_ERASED
  }
}
