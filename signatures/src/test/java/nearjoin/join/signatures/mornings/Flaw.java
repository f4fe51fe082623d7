package nearjoin.join.signatures.mornings;

/** A safeguard that the model can do without, to show that it is needed. */
enum Flaw {
  NONE,
  /** An owner passes over a row whose death no morning has published. */
  TRUSTS_UNPUBLISHED_DEATHS,
  /** An owner drops findings that the morning could not take. */
  DROPS_UNTAKEN_FINDINGS,
  /** An office advances on its statement, before every cell has its batches. */
  ADVANCES_ON_STATEMENT,
  /** A cell that lacks an office's rows is taken to have no candidates with it. */
  IGNORES_MISSING_ROWS,
  /** A finding counts although its cell is behind the morning for one of its offices. */
  TAKES_FINDINGS_OF_LAGGING_CELLS,
  /** An office goes on with new names that began before a night that completed without them. */
  KEEPS_A_PASSED_LINEAGE,
  /** A report from before the last publication counts. */
  ACCEPTS_STALE_REPORTS,
  /** A page goes as soon as the base has all of it, though an earlier one stays. */
  DROPS_PAGES_OUT_OF_ORDER,
  /** A night takes a page's pairs although the last complete night could have had them. */
  REPLAYS_OLD_PAIRS,
  /** Only the deaths of the morning's own records are saved. */
  SAVES_ONLY_PAIRED_DEATHS,
  /** The ids of records that wait for another office are not saved. */
  SAVES_NO_WAITING_IDS
}
