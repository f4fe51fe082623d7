package nearjoin.join.signatures.owner;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.cell.storage.IndexCache;
import nearjoin.join.signatures.cell.storage.Segment;
import nearjoin.join.signatures.cell.storage.Segments;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.slices.SegmentName;

/**
 * The signatures that one manifest of a cell names, and the runs in which they are alive. It needs
 * no worker, so a standby or a restarted owner can read it. Immutable, but a later commit may
 * delete its segments.
 */
public final class CommittedRows {
  /** Reading takes twice its size, and may have a third of the heap. */
  private static final long HEAP_PER_MANIFEST_BYTE = 6;

  private final Path folder;
  private final List<byte[]> checkpoints;
  private final Optional<List<SegmentName>> slices;
  private final Sources sources;

  CommittedRows(
      Path folder, List<byte[]> checkpoints, Optional<List<SegmentName>> slices, Sources sources) {
    this.folder = folder;
    this.checkpoints = checkpoints;
    this.slices = slices;
    this.sources = sources;
  }

  /** Throws {@code OVER_LIMIT} for a manifest that a head with a far larger heap has written. */
  public static Optional<CommittedRows> in(ManifestFolder cell) {
    long neededBytes = HEAP_PER_MANIFEST_BYTE * cell.manifestBytes();
    if (neededBytes > Runtime.getRuntime().maxMemory()) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "It needs at least %d MB of heap to search its copy of the cell."
              .formatted(Math.ceilDiv(neededBytes, 1 << 20)));
    }
    return CellState.filesIn(cell).read().map(manifest -> CellState.rowsIn(cell.path(), manifest));
  }

  /** Of a sliced cell, step 0 has only the crowded rows and the tombstones. For one thread. */
  public List<Segment> segments(int step) {
    return new Segments(
            Step.folderOf(folder, step),
            checkpoints.get(step),
            Segments.USUAL_ROWS,
            new IndexCache(0))
        .list();
  }

  /** Present if the cell is sliced. */
  public Optional<List<SegmentName>> slices() {
    return slices;
  }

  /** The offices of which it has every signature of their run, each with its chain's hash then. */
  public Map<String, Long> wholeIn(ToLongFunction<String> runOf, long order) {
    Map<String, Long> chains = new HashMap<>();
    for (Source source : sources.all()) {
      source
          .wholeRuns
          .chainIn(runOf.applyAsLong(source.office), order)
          .ifPresent(hash -> chains.put(source.office, hash));
    }
    return chains;
  }

  /** The last for which it has any office whole, or 0. */
  public long newestRun() {
    return sources.all().stream().mapToLong(it -> it.wholeRuns.newest()).max().orElse(0);
  }

  /** For a row that is neither removed nor has a tombstone. */
  public boolean isAliveIn(ToLongFunction<String> runOf, long id) {
    if (sources.isOfRemovedSource(id)) {
      return false;
    }
    long run = runOf.applyAsLong(officeOf(id));
    return sources.bornIn(id) <= run && sources.diedIn(id) > run;
  }

  public String officeOf(long id) {
    return sources.numbered(SignatureId.office(id)).office;
  }
}
