package nearjoin.results.query;

/** How many pairs a run gained and lost against its base, as {@link PairDifference} means it. */
public record PairDiffCounts(long newPairs, long gonePairs) {
  public static PairDiffCounts between(Result base, Result result) {
    long gone = new PairDifference(base, result).count();
    return new PairDiffCounts(result.summary().pairs() - (base.summary().pairs() - gone), gone);
  }
}
