package nearjoin.history;

import java.util.List;
import java.util.Map;

/** Uses one feature beside the nights, and records what it sends and gets back. */
interface FeatureUser {
  /** Before the first fault. */
  default void begin() throws InterruptedException {}

  /** Is called again and again, whatever else goes on, and may be refused. */
  default void use() throws InterruptedException {}

  /** Under the night's faults, while no other writer is at work. */
  default void evening() throws InterruptedException {}

  /** On the healed cluster, which owes whole answers. */
  default void morning() throws InterruptedException {}

  /** After the last run, which met no fault. */
  default void finish() throws InterruptedException {
    morning();
  }

  /** Such a user rests from a backup of the voters until it is restored. */
  default boolean writesToVoters() {
    return false;
  }

  default void afterVotersAreRestored() throws InterruptedException {}

  List<Violation> check(RightRuns runs);

  /** How much there was to check, by name. */
  Map<String, Integer> counts();
}
