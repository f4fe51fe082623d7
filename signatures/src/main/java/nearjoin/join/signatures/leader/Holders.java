package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.OpenRuns;

/** The epoch of each cell's head, and the hubs that hold the cell, as they are logged. */
public final class Holders {
  private static final String KEY = "holders";

  /**
   * @param hubs the standbys. The head may be among them, so that a promotion is one entry
   */
  private record Cell(long epoch, List<String> hubs) {}

  private final OpenRuns runs;
  private final long planDigest;
  private final List<Cell> cells;
  private List<Cell> logged;

  Holders(OpenRuns runs, Layout layout) {
    this.runs = runs;
    planDigest = layout.plan().digest();
    ByteReader in = runs.kept(KEY).map(ByteReader::new).orElse(null);
    logged =
        in != null && in.number() == planDigest
            ? cellsIn(in)
            : Collections.nCopies(layout.plan().cells(), new Cell(0, List.of()));
    cells = new ArrayList<>(logged);
  }

  /**
   * Those of all rules' cells, from the join's kept values. They change before any hub is made a
   * head.
   */
  public static Map<String, List<Long>> epochsIn(Map<String, byte[]> kept) {
    Map<String, List<Long>> epochs = new HashMap<>();
    kept.forEach(
        (key, value) -> {
          if (key.startsWith(KEY)) {
            ByteReader in = new ByteReader(value);
            var _ = in.number();
            epochs.put(key, cellsIn(in).stream().map(Cell::epoch).toList());
          }
        });
    return epochs;
  }

  private static List<Cell> cellsIn(ByteReader in) {
    return in.list(() -> new Cell(in.number(), in.list(in::text)));
  }

  /** It is 0 until the cluster has a hub. */
  long epoch(int cell) {
    return cells.get(cell).epoch();
  }

  List<String> standbys(int cell, Layout layout) {
    return cells.get(cell).hubs().stream().filter(hub -> !hub.equals(layout.owner(cell))).toList();
  }

  /** A bit for each cell of which the hub is the head or a standby. */
  long cellsOf(String hub, Layout layout) {
    return IntStream.range(0, cells.size())
        .filter(cell -> cells.get(cell).hubs().contains(hub))
        .mapToLong(cell -> 1L << cell)
        .reduce(layout.cellsOf(hub), (some, more) -> some | more);
  }

  /** The time keeps a log that was restored from giving out one of its lost epochs again. */
  void raiseEpoch(int cell, long past) {
    long next = Math.max(Math.max(epoch(cell), past) + 1, System.currentTimeMillis());
    cells.set(cell, new Cell(next, cells.get(cell).hubs()));
  }

  void setStandbys(int cell, List<String> hubs) {
    cells.set(cell, new Cell(epoch(cell), hubs));
  }

  /** Call it before any node hears of a change, and before another head is logged. */
  void log() throws InterruptedException {
    if (!cells.equals(logged)) {
      ByteWriter out = new ByteWriter().number(planDigest);
      out.list(cells, it -> out.number(it.epoch()).list(it.hubs(), out::text));
      runs.keep(KEY, out.toBytes());
      logged = List.copyOf(cells);
    }
  }
}
