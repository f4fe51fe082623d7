package nearjoin.join;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the run log does for a join within the newest run. Writes throw {@code NOT_LEADER} once
 * another node leads.
 */
public interface RunControl {
  /** Waits until every office's cutoff is logged. Returns false if that takes longer. */
  boolean awaitCutoffs(Duration limit) throws InterruptedException;

  /** The value last logged under this key in this run, by any leader. */
  Optional<byte[]> decision(String key);

  /** Logs a small value, replacing any under that key. Returns once a majority has it. */
  void decide(String key, byte[] value) throws InterruptedException;

  /**
   * Syncs a large value on a majority of voters. It is kept for this run, and after publication
   * until a later published run has saved another under the same name.
   */
  void saveFile(String name, byte[] content) throws InterruptedException;

  /** The file that this run saved under the name, or else the one kept from published runs. */
  Optional<byte[]> file(String name) throws InterruptedException;

  /**
   * Tells the status view where the run stands. It is not logged, and costs nothing.
   *
   * @param owners the nodes that hold a shard
   * @param awaited the offices that hold the run up, each with the reason
   */
  void report(String phase, List<String> owners, Map<String, String> awaited);
}
