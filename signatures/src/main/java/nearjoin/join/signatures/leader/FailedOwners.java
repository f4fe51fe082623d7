package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.OpenRuns;

/**
 * Who has lost each cell since the latest complete run, so that a cell tries every candidate before
 * it returns to one that cannot hold it. It is logged, and so outlasts leaders and failed runs.
 */
final class FailedOwners {
  private static final String KEY = "failed owners";

  /** One silence may be a mere restart. A second suggests that the cell is the cause. */
  private static final int STRIKES_PER_FAILURE = 2;

  /**
   * @param passedOver the standbys whose copies the cell's last move left unused
   */
  private record Cell(Map<String, Integer> strikes, List<String> passedOver) {}

  private final OpenRuns runs;
  private final long planDigest;
  private final long published;
  private final List<Cell> cells = new ArrayList<>();

  FailedOwners(OpenRuns runs, Layout layout) {
    this.runs = runs;
    planDigest = layout.plan().digest();
    published = runs.window().latestPublished();
    ByteReader in = runs.kept(KEY).map(ByteReader::new).orElse(null);
    cells.addAll(
        in != null && in.number() == planDigest && in.number() == published
            ? in.list(() -> read(in))
            : Collections.nCopies(layout.plan().cells(), new Cell(Map.of(), List.of())));
  }

  int failuresOf(String owner, int cell) {
    return strikesOf(owner, cell) / STRIKES_PER_FAILURE;
  }

  /** Whether the owner would count as failed if it lost the cell now. */
  boolean wouldFail(String owner, int cell, boolean silent) {
    return strikesAfterLoss(owner, cell, silent) >= STRIKES_PER_FAILURE;
  }

  boolean isPassedOver(String standby, int cell) {
    return cells.get(cell).passedOver().contains(standby);
  }

  void noteLoss(String owner, int cell, boolean silent) throws InterruptedException {
    Map<String, Integer> strikes = new TreeMap<>(cells.get(cell).strikes());
    strikes.put(owner, strikesAfterLoss(owner, cell, silent));
    log(cell, new Cell(strikes, cells.get(cell).passedOver()));
  }

  void passOver(List<String> standbys, int cell) throws InterruptedException {
    log(cell, new Cell(cells.get(cell).strikes(), standbys));
  }

  private int strikesAfterLoss(String owner, int cell, boolean silent) {
    return strikesOf(owner, cell) + (silent ? 1 : STRIKES_PER_FAILURE);
  }

  private int strikesOf(String owner, int cell) {
    return cells.get(cell).strikes().getOrDefault(owner, 0);
  }

  private void log(int cell, Cell now) throws InterruptedException {
    if (!cells.set(cell, now).equals(now)) {
      ByteWriter out = new ByteWriter().number(planDigest).number(published);
      runs.keep(KEY, out.list(cells, it -> write(it, out)).toBytes());
    }
  }

  private static void write(Cell cell, ByteWriter out) {
    out.list(cell.strikes().entrySet(), it -> out.text(it.getKey()).number(it.getValue()));
    out.list(cell.passedOver(), out::text);
  }

  private static Cell read(ByteReader in) {
    Map<String, Integer> strikes = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      strikes.put(in.text(), in.smallNumber());
    }
    return new Cell(strikes, in.list(in::text));
  }
}
