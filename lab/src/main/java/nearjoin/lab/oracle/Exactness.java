package nearjoin.lab.oracle;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * How a published result compares with the right one. A pair with a wrong score is both missing and
 * false, and a pair's second appearance is false.
 *
 * @param missingPairs some of those that the result lacks
 * @param falsePairs some of those that it should not have
 */
public record Exactness(
    boolean exact, Total expected, Total found, List<Pair> missingPairs, List<Pair> falsePairs) {
  private static final int MOST_PAIRS_HELD = 1_000_000;
  private static final int MOST_PAIRS_NAMED = 20;

  /** The checksum is in hexadecimal. */
  public record Total(long pairs, String checksum) {
    public static Total of(long pairs, long checksum) {
      return new Total(pairs, "%016x".formatted(checksum));
    }

    public static Total of(PairTally tally) {
      return of(tally.pairs(), tally.checksum());
    }
  }

  /** Names no pairs. */
  public static Exactness of(Total expected, Total found) {
    return new Exactness(expected.equals(found), expected, found, List.of(), List.of());
  }

  /** Goes through both sides a second time if they differ, to name pairs. */
  public static Exactness of(PairSource oracle, PairSource published)
      throws IOException, InterruptedException {
    return of(oracle, oracle.tally(), published, published.tally());
  }

  /** The same, for sides that have been tallied already. */
  public static Exactness of(
      PairSource oracle, PairTally expected, PairSource published, PairTally found)
      throws IOException, InterruptedException {
    if (expected.agreesWith(found)) {
      return of(Total.of(expected), Total.of(found));
    }
    LongPredicate suspects = expected.suspects(found, MOST_PAIRS_HELD);
    Set<Pair> missing = new LinkedHashSet<>(oracle.select(suspects));
    List<Pair> wrong = published.select(suspects).stream().filter(p -> !missing.remove(p)).toList();
    return new Exactness(
        false,
        Total.of(expected),
        Total.of(found),
        missing.stream().limit(MOST_PAIRS_NAMED).toList(),
        wrong.stream().limit(MOST_PAIRS_NAMED).toList());
  }
}
