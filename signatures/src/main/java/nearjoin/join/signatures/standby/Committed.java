package nearjoin.join.signatures.standby;

import java.util.List;
import nearjoin.join.signatures.cell.storage.CommittedFile;
import nearjoin.join.signatures.messages.CopyReport;
import nearjoin.join.signatures.runtime.ManifestFolder;

/**
 * A state of a cell: its manifest, and all that this needs.
 *
 * @param signatures how many the cell has, in these files or in its slices
 * @param files those that hold rows have signatures as offices send them
 */
public record Committed(
    ManifestFolder.Written manifest, long baseRun, long signatures, List<CommittedFile> files) {

  CopyReport.Commit summary() {
    long bytes = manifest.bytes() + files.stream().mapToLong(CommittedFile::bytes).sum();
    return new CopyReport.Commit(manifest.hash(), baseRun, bytes);
  }
}
