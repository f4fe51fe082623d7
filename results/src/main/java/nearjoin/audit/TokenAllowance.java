package nearjoin.audit;

import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * The most tokens that an office may draw for one request. The voter cannot know how long the
 * records are, so the office refuses with {@code OVER_LIMIT}, and is asked for fewer.
 */
public final class TokenAllowance {
  public static final long UNLIMITED = Long.MAX_VALUE;

  private long left;

  public TokenAllowance(long tokens) {
    left = tokens;
  }

  /** Together, the offices get twice the budget: once by their records, and once evenly. */
  public static long shareOf(long budget, int ownRecords, int allRecords, int offices) {
    return budget * ownRecords / Math.max(1, allRecords) + budget / offices;
  }

  public long[] take(long[] tokens) {
    left -= tokens.length;
    if (left < 0) {
      throw new NearjoinException(ErrorCode.OVER_LIMIT, "The records have too many tokens.");
    }
    return tokens;
  }
}
