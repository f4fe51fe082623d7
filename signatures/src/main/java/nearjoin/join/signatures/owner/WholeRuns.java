package nearjoin.join.signatures.owner;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.messages.Assignment;

/**
 * The runs for which a leader has vouched that an owner holds all of one office's signatures, and
 * under which order. The batches alone cannot tell, since an office with nothing new sends none.
 */
final class WholeRuns {
  private record Whole(long order, long chain) {}

  private final NavigableMap<Long, Whole> byRun = new TreeMap<>();

  /** Takes the hash up to which the owner has the chain. Returns whether anything is new. */
  boolean note(Assignment.Owed owed, long head) {
    boolean changed = false;
    for (Map.Entry<Long, Long> run :
        owed.orders().headMap(owed.lastRunHeldBy(head) + 1).entrySet()) {
      long chain =
          owed.heads().stream()
              .filter(it -> it.lastRun() >= run.getKey())
              .findFirst()
              .orElseThrow()
              .hash();
      Whole now = new Whole(run.getValue(), chain);
      changed |= !now.equals(byRun.put(run.getKey(), now));
    }
    return changed;
  }

  /** Another batch of this run has come, as when a new leader amends it. */
  void forgetFrom(long run) {
    byRun.tailMap(run).clear();
  }

  /** The signatures that died by this run are about to go. */
  void forgetBefore(long run) {
    byRun.headMap(run).clear();
  }

  Optional<Long> chainIn(long run, long order) {
    return Optional.ofNullable(byRun.get(run)).filter(it -> it.order() == order).map(Whole::chain);
  }

  long newest() {
    return byRun.isEmpty() ? 0 : byRun.lastKey();
  }

  void write(ByteWriter out) {
    out.list(
        byRun.entrySet(),
        it -> out.number(it.getKey()).number(it.getValue().order()).number(it.getValue().chain()));
  }

  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      byRun.put(in.number(), new Whole(in.number(), in.number()));
    }
  }
}
