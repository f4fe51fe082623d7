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
  /** Reads the manifest only if it is not the known one. */
  static Optional<ManifestSummary> in(ManifestFolder cell, @Nullable ManifestSummary known) {
    try {
      List<Object> file = cell.manifestIdentity();
      return known != null && known.file().equals(file)
          ? Optional.of(known)
          : CellState.filesIn(cell).read().map(in -> of(file, in.raw(in.remaining())));
    } catch (IOException | NearjoinException _) {
      return Optional.empty();
    }
  }

  private static ManifestSummary of(List<Object> file, byte[] manifest) {
    return new ManifestSummary(
        file, ManifestFolder.Written.of(manifest).hash(), catalogIn(new ByteReader(manifest)));
  }

  private static Optional<Catalog> catalogIn(ByteReader in) {
    var _ = List.of(in.number(), in.number());
    for (int step = 0; step < LengthRule.STEPS; step++) {
      var _ = Step.checkpointIn(in);
    }
    return in.flag() ? Optional.of(Catalog.read(in)) : Optional.empty();
  }
}
