package nearjoin.join.signatures.cell.storage;

import java.nio.file.Path;

/**
 * The start of a file that a checkpoint needs. Those bytes never change.
 *
 * @param holdsRows whether it is a header and then {@link StoredRows}
 */
public record CommittedFile(Path path, long bytes, boolean holdsRows) {
  public CommittedFile asPlainBytes() {
    return new CommittedFile(path, bytes, false);
  }
}
