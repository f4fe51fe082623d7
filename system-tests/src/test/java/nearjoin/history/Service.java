package nearjoin.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A cluster as a client sees it. A call that throws {@link nearjoin.common.error.NearjoinException}
 * may or may not have acted.
 */
public interface Service {
  /** One pass through a result, from its first pair to its last. */
  record Reading(long run, List<Pair> pairs) {}

  /**
   * The edits are all puts or all deletions. Returns the last one's sequence number. Runs {@code
   * inDoubt} for each try that fails, but may have been saved.
   */
  long write(String office, List<Edit> edits, Runnable inDoubt) throws InterruptedException;

  /** Every live record of an office: its id, and its JSON. */
  Map<String, String> records(String office) throws InterruptedException;

  long startRun(String key, Duration deadline) throws InterruptedException;

  /** Waits briefly, and gives nothing if the run is still under way. */
  Optional<RunFacts> outcome(long run) throws InterruptedException;

  /** The offices that can be asked for results. */
  List<String> voters();

  /** Asks this voter and no other, so that a stale one can't hide behind a fresh one. */
  Optional<Reading> readLatest(String voter) throws InterruptedException;

  /** This and the other orders of an operator are safe to repeat. */
  void join(String office, String address, String api) throws InterruptedException;

  void retire(String office) throws InterruptedException;

  void replaceVoter(String leaving, String joining) throws InterruptedException;

  void setThreshold(String decimal) throws InterruptedException;

  void setRules(JsonNode rules) throws InterruptedException;
}
