package nearjoin.join.signatures.slices.hub;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import nearjoin.join.signatures.cell.storage.IndexCache;
import nearjoin.join.signatures.cell.storage.SealedSegments;
import nearjoin.join.signatures.cell.storage.Segment;
import nearjoin.join.signatures.slices.SegmentName;

/** A slice's segments, for a reader that holds no ticket. Any of them may go at any time. */
public record SliceFiles(Path folder) {
  /** Ascending. */
  public long[] numbers() {
    File[] offices = folder.toFile().listFiles(File::isDirectory);
    return Arrays.stream(Objects.requireNonNullElse(offices, new File[0]))
        .flatMap(it -> new SealedSegments(it.toPath()).numbers().stream())
        .mapToLong(Long::longValue)
        .sorted()
        .toArray();
  }

  /** Throws {@code DAMAGED} unless the slice has this very segment. */
  public Segment open(SegmentName name) {
    return new SealedSegments(Slice.folderOf(folder, name.office()))
        .open(name.checkpoint(), new IndexCache(0));
  }
}
