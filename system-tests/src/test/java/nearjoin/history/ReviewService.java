package nearjoin.history;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Verdicts, earlier runs and erasure, as a client sees them. A call that throws may or may not have
 * acted.
 */
public interface ReviewService {
  /**
   * What a voter says of two records in one run.
   *
   * @param shown the note of the verdict that holds in that run
   * @param pending whether the voter says that it does not know that yet
   * @param notes of every verdict that they were ever given under this rule, oldest first. Erased
   *     ones are empty
   */
  record Standing(
      boolean isPair, long revision, Optional<String> shown, boolean pending, List<String> notes) {}

  /** Gives nothing if the run is no longer kept, or this interface tells only of its pairs. */
  Optional<Standing> verdict(String voter, long run, Pair pair) throws InterruptedException;

  /** Fails unless the pair's verdict still has this revision. */
  void judge(String voter, long run, Pair pair, long revision, String note)
      throws InterruptedException;

  /** Gives nothing if the run is no longer kept. */
  Optional<List<Pair>> pairs(String voter, long run) throws InterruptedException;

  /** One try. Returns, by node, why it may still hold the record's text. */
  Map<String, String> erase(String office, String id) throws InterruptedException;
}
