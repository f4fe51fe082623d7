package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.OpenRuns;

/** What the next leader must know before it moves a cell. It is logged, and seldom changes. */
final class CellHistory {
  private static final String KEY = "cells";

  /**
   * @param worker the last owner that took up the cell with no published run to build on, or empty
   * @param moves how often it moved during {@code run}
   */
  private record Cell(String worker, long run, int moves) {}

  private final OpenRuns runs;
  private final long planDigest;
  private final List<Cell> cells = new ArrayList<>();

  CellHistory(OpenRuns runs, Layout layout) {
    this.runs = runs;
    planDigest = layout.plan().digest();
    ByteReader in = runs.kept(KEY).map(ByteReader::new).orElse(null);
    cells.addAll(
        in != null && in.number() == planDigest
            ? in.list(() -> new Cell(in.text(), in.number(), in.smallNumber()))
            : Collections.nCopies(layout.plan().cells(), new Cell("", 0, 0)));
  }

  boolean hasWorked(int cell, String owner) {
    return cells.get(cell).worker().equals(owner);
  }

  int movesDuring(long run, int cell) {
    return cells.get(cell).run() == run ? cells.get(cell).moves() : 0;
  }

  void noteWork(int cell, String owner) throws InterruptedException {
    if (!hasWorked(cell, owner)) {
      log(cell, new Cell(owner, cells.get(cell).run(), cells.get(cell).moves()));
    }
  }

  void noteMove(long run, int cell) throws InterruptedException {
    log(cell, new Cell("", run, movesDuring(run, cell) + 1));
  }

  private void log(int cell, Cell now) throws InterruptedException {
    cells.set(cell, now);
    ByteWriter out = new ByteWriter().number(planDigest);
    out.list(cells, it -> out.text(it.worker()).number(it.run()).number(it.moves()));
    runs.keep(KEY, out.toBytes());
  }
}
