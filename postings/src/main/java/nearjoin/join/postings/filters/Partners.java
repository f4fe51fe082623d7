package nearjoin.join.postings.filters;

/** Some postings of a token, arranged for asking about the others. */
interface Partners {
  /** Whether this posting of the same source has an unrefuted partner here, from another office. */
  boolean hasPartnerFor(int handle);
}
