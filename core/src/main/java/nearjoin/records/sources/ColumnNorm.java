package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * What is usual for one column of an office. It follows the records only while nothing is amiss, so
 * that no loss becomes usual by lasting.
 *
 * @param usual the count when no value had been lost
 * @param since the sequence number after which writes are held to the rate
 * @param rate the share of writes that can be expected to have a value
 * @param accepted the count that an admin has put up with, while it is still needed
 */
record ColumnNorm(
    @JsonProperty("usual") ColumnCount usual,
    @JsonProperty("since") long since,
    @JsonProperty("rate") double rate,
    @JsonProperty("accepted") ColumnCount accepted) {

  /** Fewer values may be missing by chance, or have been cleared by hand. */
  private static final int MANY = 20;

  /** Below the 36% of dates that need the office's order of day and month. */
  private static final double UNREADABLE_SHARE = 0.2;

  /** Of a column that is newly named, and has so gained all its values. */
  static ColumnNorm first(ColumnCount now, long sequence) {
    return new ColumnNorm(ColumnCount.NONE, sequence, now.shareRead(), ColumnCount.NONE);
  }

  boolean isUnreadable(ColumnCount now) {
    return now.shareUnreadable() > accepted.shareUnreadable() + UNREADABLE_SHARE;
  }

  boolean isEmpty(ColumnCount now) {
    return now.records() > 0 && now.filled() == 0 && accepted.equals(ColumnCount.NONE);
  }

  /**
   * How many records lack a value that they should have, or 0 if those are too few to tell.
   *
   * @param written the live ones of the writes after {@link #since}
   * @param stopped whether some did at the last count. It then takes more to be rid of them
   */
  long stoppedIn(ColumnCount now, ColumnCount written, boolean stopped) {
    long lost = lost(now);
    boolean most = 2 * lost > usual.read() && usual.shareRead() >= 0.5;
    if (most || (lost >= MANY && MANY * lost >= usual.read())) {
      return lost;
    }
    double expected = rate * written.records();
    long missing = (long) (expected - written.read());
    boolean hardlyAny = expected >= MANY && MANY * written.read() < expected;
    return hardlyAny || (stopped && missing > 0 && 10 * missing > expected) ? missing : 0;
  }

  /** How many more values there are than its usual share would give. */
  double gained(ColumnCount now) {
    return Math.max(0, now.read() - usual.shareRead() * now.records());
  }

  /** Takes a count in which the column has not stopped. */
  ColumnNorm following(ColumnCount now, ColumnCount written, long sequence) {
    // An office that is emptied before it is loaded again must not forget its columns.
    boolean kept = now.read() >= usual.read() || (lost(now) == 0 && now.read() > 0);
    boolean judged = written.records() > 0 && (rate == 0 || rate * written.records() >= MANY);
    boolean mended = now.filled() > 0 && now.shareUnreadable() <= UNREADABLE_SHARE;
    return new ColumnNorm(
        kept ? now : usual,
        judged ? sequence : since,
        judged ? rateOf(now, written) : rate,
        mended ? ColumnCount.NONE : accepted);
  }

  ColumnNorm accepting(ColumnCount now, ColumnCount written, long sequence) {
    return new ColumnNorm(now, sequence, rateOf(now, written), now);
  }

  /** For an office that has lost its last writes, whose numbers will be used again. */
  ColumnNorm upTo(long sequence) {
    return new ColumnNorm(usual, Math.min(since, sequence), rate, accepted);
  }

  /** A deletion adds no record without a value, and a new record takes no value away. */
  private long lost(ColumnCount now) {
    long fewerRead = usual.read() - now.read();
    long moreLacking = (now.records() - now.read()) - (usual.records() - usual.read());
    return Math.max(0, Math.min(fewerRead, moreLacking));
  }

  /** The lower, so that neither a good night nor a column that is given up raises an alarm. */
  private static double rateOf(ColumnCount now, ColumnCount written) {
    return written.records() == 0
        ? now.shareRead()
        : Math.min(now.shareRead(), written.shareRead());
  }
}
