package nearjoin.join.postings.filters;

/**
 * What is known of one prefix token of one record. Parts above the level reached are zero.
 *
 * @param lead see {@link Bounds}
 * @param size the number of the record's tokens
 * @param sketch of the tokens after this one
 */
public record Posting(int lead, int size, Sketch sketch) {
  public static final Posting UNKNOWN = new Posting(0, 0, Sketch.EMPTY);

  /** The same posting with its size, which also gives away the parity of the whole tail. */
  public Posting withSize(int recordSize, Bounds bounds) {
    return new Posting(lead, recordSize, new Sketch(bounds.tailLength(recordSize, lead) & 1, 0));
  }
}
