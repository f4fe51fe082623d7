package nearjoin.history;

/** One way in which a history breaks a promise. */
public record Violation(Kind kind, String detail) {
  /** Each kind belongs to one of the promises in docs/. */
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
    NOT_ERASED,
    /** Entities that are not what a run's pairs and the links tie together. */
    WRONG_ENTITIES,
    /** An entity's id that is used again, changes without cause, or differs between two reads. */
    WRONG_ID,
    /** A feed that does not lead from one export to the next. */
    WRONG_FEED,
    /** An acknowledged link or withdrawal that a later list lacks, or a link that nobody added. */
    LOST_LINK,
    /** A search with a false or repeated record, or without one and no word of that. */
    WRONG_SEARCH,
    /** A run's end that the webhook's receiver never accepted. */
    LOST_MESSAGE,
    /** A webhook's message that is untrue or unsigned, or whose id is not its own. */
    WRONG_MESSAGE,
    /** A load that misstates what it has changed. */
    WRONG_COUNT,
    /** A pair, record or link that a limited auditor is shown and may not see. */
    BEYOND_SCOPE
  }
}
