package nearjoin.cluster.witness;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunLog;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.BranchPosition;

/**
 * A witness that is retired, or replaced as a voter, is no longer waited for. An office that is
 * away meanwhile could so lose all its witnesses, one after the other.
 */
public final class Departure {
  private Departure() {}

  /** Call it before either. It logs what is witnessed for each office that the node serves. */
  public static void prepare(String leaving, Transport transport, Timing timing, RunLog log)
      throws InterruptedException {
    Set<String> offices = log.readCommitted(state -> officesOf(leaving, state));
    Map<String, List<BranchPosition>> held = Inquiry.positionsOf(offices, transport, timing, log);
    held.values().removeIf(List::isEmpty);
    if (!held.isEmpty()) {
      log.submit(new Entry.KeepWitnessed(held));
    }
  }

  /** With the node itself, whose witnesses may leave before it returns. */
  private static Set<String> officesOf(String witness, LogState state) {
    Set<String> offices = new TreeSet<>();
    state
        .panelsOf(state.witnessedNodes())
        .forEach(
            (office, panels) -> {
              if (office.equals(witness) || panels.witnesses().contains(witness)) {
                offices.add(office);
              }
            });
    return offices;
  }
}
