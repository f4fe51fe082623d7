package nearjoin.join.signatures.leader;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.OpenRuns;

/**
 * What leaders have done since the latest published run that makes offices send a cell again. It is
 * logged before it is done, so that whoever completes the next run can give the reason.
 */
record LayoutChanges(OpenRuns runs) {
  private static final String KEY = "layout changes";

  /** A new plan replaces all cells. */
  private static final int EVERY_CELL = Long.SIZE;

  void noteNewPlan(Layout old, long records) throws InterruptedException {
    String why =
        "the plan was renewed, from one for %d records to one for %d"
            .formatted(old.plan().records(), records);
    log(Map.of(EVERY_CELL, why));
  }

  void noteMove(int cell, String from, String to) throws InterruptedException {
    Map<Integer, String> changes = sinceBase();
    changes.put(cell, "cell %d moved from %s to %s".formatted(cell, from, to));
    log(changes);
  }

  Optional<String> of(int cell) {
    Map<Integer, String> changes = sinceBase();
    return Optional.ofNullable(changes.getOrDefault(EVERY_CELL, changes.get(cell)));
  }

  private Map<Integer, String> sinceBase() {
    Map<Integer, String> changes = new TreeMap<>();
    ByteReader in = runs.kept(KEY).map(ByteReader::new).orElse(null);
    if (in != null && in.number() == baseRun()) {
      for (int left = in.count(); left > 0; left--) {
        changes.put(in.smallNumber(), in.text());
      }
    }
    return changes;
  }

  private void log(Map<Integer, String> changes) throws InterruptedException {
    if (baseRun() != 0) {
      ByteWriter out = new ByteWriter().number(baseRun());
      out.list(changes.entrySet(), it -> out.number(it.getKey()).text(it.getValue()));
      runs.keep(KEY, out.toBytes());
    }
  }

  private long baseRun() {
    return runs.base().map(OpenRuns.Base::run).orElse(0L);
  }
}
