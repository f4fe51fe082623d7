package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.OpenRuns;

/** The epoch of each cell's head, as it is logged. */
final class Holders {
  private static final String KEY = "holders";

  private final OpenRuns runs;
  private final long planDigest;
  private final List<Long> epochs = new ArrayList<>();

  Holders(OpenRuns runs, Layout layout) {
    this.runs = runs;
    planDigest = layout.plan().digest();
    ByteReader in = runs.kept(KEY).map(ByteReader::new).orElse(null);
    epochs.addAll(
        in != null && in.number() == planDigest
            ? in.list(in::number)
            : Collections.nCopies(layout.plan().cells(), 0L));
  }

  /** It is 0 until the cluster has a hub. */
  long epoch(int cell) {
    return epochs.get(cell);
  }

  /**
   * Call it before another head is logged, so that no two heads share an epoch. The time keeps a
   * log that was restored from a backup from giving out one of its lost epochs again.
   */
  void raiseEpoch(int cell) throws InterruptedException {
    epochs.set(cell, Math.max(epoch(cell) + 1, System.currentTimeMillis()));
    ByteWriter out = new ByteWriter().number(planDigest);
    runs.keep(KEY, out.list(epochs, out::number).toBytes());
  }
}
