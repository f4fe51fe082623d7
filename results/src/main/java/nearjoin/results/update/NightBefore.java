package nearjoin.results.update;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import nearjoin.results.TokenDigest;
import nearjoin.results.query.Result;

/**
 * What a new result is compared with, under one rule, to tell what is new.
 *
 * @param lastSurviving for each office that has accepted a loss since, the last of its sequence
 *     numbers that still names the same write
 * @param digestsCompare false for an office whose tokens were made under other settings than the
 *     new result's
 * @param offices for the digests that it lacks, or that do not compare
 */
public record NightBefore(
    Result result,
    Map<String, Long> lastSurviving,
    Predicate<String> digestsCompare,
    Offices offices) {
  /** Tells which tokens records had at that night's cutoff, under the new result's settings. */
  public interface Offices {
    /** By office and id, each {@link TokenDigest}. It leaves out those that nobody can tell. */
    Map<String, Map<String, Integer>> digestsOf(Map<String, List<String>> idsByOffice);
  }

  /** Under the same settings, and with no loss since. */
  public static NightBefore of(Result result) {
    return new NightBefore(result, Map.of(), _ -> true, _ -> Map.of());
  }

  boolean wasLost(String office, long sequence) {
    return sequence > Optional.ofNullable(lastSurviving.get(office)).orElse(Long.MAX_VALUE);
  }
}
