package nearjoin.join.postings.filters;

/**
 * What the bounds need of a posting, as it looks at one level of the {@link RefinementLevels}.
 *
 * @param length the number of tokens after the posting's, or 0 while that is unknown
 * @param low the parities of the first 64 buckets
 * @param high the parities of the others
 */
record Tail(long slack, int length, long low, long high, WideSketch wide) {
  static Tail of(Posting posting, Bounds bounds, int level) {
    return of(posting.lead(), posting.size(), posting.sketch(), WideSketch.NONE, bounds, level);
  }

  static Tail of(Postings source, int handle, Bounds bounds, int level) {
    Sketch sketch = new Sketch(source.low(handle), source.high(handle));
    return of(source.lead(handle), source.size(handle), sketch, source.wide(handle), bounds, level);
  }

  static long slackOf(int lead, int size, Bounds bounds, int level) {
    return level < RefinementLevels.SIZE ? bounds.greatestSlack(lead) : bounds.slack(size, lead);
  }

  static int lengthOf(int lead, int size, Bounds bounds, int level) {
    return level < RefinementLevels.SIZE ? 0 : bounds.tailLength(size, lead);
  }

  private static Tail of(
      int lead, int size, Sketch sketch, WideSketch wide, Bounds bounds, int level) {
    int buckets = RefinementLevels.buckets(level);
    return new Tail(
        slackOf(lead, size, bounds, level),
        lengthOf(lead, size, bounds, level),
        sketch.lowParities(buckets),
        sketch.highParities(buckets),
        wide);
  }
}
