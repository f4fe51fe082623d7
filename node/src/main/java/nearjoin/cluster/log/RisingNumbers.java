package nearjoin.cluster.log;

import java.util.Optional;

/**
 * The numbers of a {@link LogState} by which nodes tell newer from older. Only an entry that
 * replaces the whole state may lower one.
 *
 * @param lastRestore this and the next change with such an entry
 */
record RisingNumbers(
    long rosterVersion,
    int clusterVersion,
    long latestRun,
    long verdictSerial,
    Optional<String> lastRestore,
    long lastAdopted) {

  static RisingNumbers of(LogState state) {
    return new RisingNumbers(
        state.roster().version(),
        state.roster().clusterVersion(),
        state.runs().latestCompleteNumber(),
        state.verdictLog().head().serial(),
        state.lastRestore(),
        state.reconciliation().lastAdopted());
  }

  /** It fails the entry's sender and undoes nothing, so that all voters keep the same state. */
  void requireNoneBelow(RisingNumbers before) {
    boolean replaced = !lastRestore.equals(before.lastRestore) || lastAdopted != before.lastAdopted;
    if (!replaced
        && (rosterVersion < before.rosterVersion
            || clusterVersion < before.clusterVersion
            || latestRun < before.latestRun
            || verdictSerial < before.verdictSerial)) {
      throw new IllegalStateException("The state went back from " + before + " to " + this + ".");
    }
  }
}
