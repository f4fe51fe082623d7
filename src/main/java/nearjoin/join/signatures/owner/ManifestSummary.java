package nearjoin.join.signatures.owner;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.plan.LengthRule;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.slices.head.Catalog;
import org.jspecify.annotations.Nullable;

/**
 * What is compared of a cell's manifest between hubs.
 *
 * @param file tells the manifest from the next
 * @param catalog present if the cell is sliced. It must not be changed
 */
public record ManifestSummary(List<Object> file, long manifestHash, Optional<Catalog> catalog) {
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

  /** The catalog comes early. What follows it may be more than a standby's heap holds. */
  private static Optional<ManifestSummary> read(List<Object> file, ManifestFolder cell) {
    for (int bytes = FIRST_READ_BYTES; ; bytes *= 2) {
      ManifestFolder.Summary summary = cell.summary(bytes).orElse(null);
      if (summary == null) {
        return Optional.empty();
      }
      try {
        Optional<Catalog> catalog = catalogIn(new ByteReader(summary.start()));
        return Optional.of(new ManifestSummary(file, summary.written().hash(), catalog));
      } catch (NearjoinException cutShort) {
        if (bytes >= summary.written().bytes()) {
          throw cutShort;
        }
      }
    }
  }

  private static Optional<Catalog> catalogIn(ByteReader in) {
    var _ = List.of(in.number(), in.number());
    for (int step = 0; step < LengthRule.STEPS; step++) {
      var _ = Step.checkpointIn(in);
    }
    return in.flag() ? Optional.of(Catalog.read(in)) : Optional.empty();
  }
}
