package nearjoin.join.signatures.owner;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.slices.head.Catalog;
import org.jspecify.annotations.Nullable;

/**
 * What is compared of a cell's manifest between hubs.
 *
 * @param file tells the manifest from the next
 * @param contentHash see {@link ManifestStart#contentHash}
 * @param catalog present if the cell is sliced. It must not be changed
 */
public record ManifestSummary(List<Object> file, long contentHash, Optional<Catalog> catalog) {
  private static final int FIRST_READ_BYTES = 1 << 17;

  /** Reads the manifest only if it is not the known one. */
  static Optional<ManifestSummary> in(ManifestFolder cell, @Nullable ManifestSummary known) {
    try {
      List<Object> file = cell.manifestIdentity();
      return known != null && known.file().equals(file)
          ? Optional.of(known)
          : read(file, CellState.filesIn(cell));
    } catch (IOException | NearjoinException _) {
      return Optional.empty();
    }
  }

  /** What follows the start may be more than a standby's heap holds. */
  private static Optional<ManifestSummary> read(List<Object> file, ManifestFolder cell) {
    for (int bytes = FIRST_READ_BYTES; ; bytes *= 2) {
      ManifestFolder.Summary summary = cell.summary(bytes).orElse(null);
      if (summary == null) {
        return Optional.empty();
      }
      try {
        ManifestStart start = ManifestStart.read(new ByteReader(summary.start()));
        return Optional.of(new ManifestSummary(file, start.contentHash(), start.catalog()));
      } catch (NearjoinException cutShort) {
        if (bytes >= summary.written().bytes()) {
          throw cutShort;
        }
      }
    }
  }
}
