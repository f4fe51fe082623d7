package nearjoin.join.postings.messages;

import nearjoin.join.postings.filters.Bounds;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.filters.RefinementLevels;
import nearjoin.join.postings.filters.WideSketch;

/**
 * How far up the {@link RefinementLevels} each posting of a round goes. Both ends work that out, so
 * it costs no bits.
 *
 * <p>The lead foretells well where a posting will be refuted: two more positions of slack take one
 * more level. So a posting that gives its lead can go straight on to that guess.
 *
 * @param levels the levels that a posting gains at least, unless it turns out to be a long record's
 * @param bias twice the level that is guessed for a lead of 0, or {@link #NO_GUESS}
 * @param modelled whether sketches are coded by a {@link SketchModel}, which came with cluster
 *     version 4
 */
public record RefinementStep(int levels, int bias, boolean modelled) {
  public static final int NO_GUESS = 0;
  public static final int MAX_BIAS = 2 * RefinementLevels.TOP;
  public static final RefinementStep TO_THE_TOP =
      new RefinementStep(RefinementLevels.TOP, NO_GUESS);

  /** Only near-copies need more than this, whatever their lead. */
  private static final int HIGHEST_GUESS = RefinementLevels.GUEST - 1;

  public RefinementStep(int levels, int bias) {
    this(levels, bias, false);
  }

  /** The size, which may be unknown yet, never decides whether the size is revealed. */
  public int target(int from, Posting posting, Bounds bounds) {
    int least = Math.min(RefinementLevels.TOP, from + levels);
    if (from >= RefinementLevels.SIZE || bias == NO_GUESS) {
      return least;
    }
    int guess =
        from == RefinementLevels.COUNTED
            ? Math.min(HIGHEST_GUESS, (posting.lead() + bias) >> 1)
            : 0;
    int level = Math.max(least, guess);
    // A long record's wide sketch will do better than any level.
    return level > RefinementLevels.SIZE && WideSketch.width(bounds, posting.size()) > 0
        ? RefinementLevels.SIZE
        : level;
  }
}
