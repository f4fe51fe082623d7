package nearjoin.client.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * An option such as {@code --exclude} may be meant for only some of a folder's files. If no file
 * has its column, the name is more likely mistyped, and the wrong text would be saved.
 */
final class NamedColumns {
  private final RecordFolder folder;
  private final FileOptions options;
  private @Nullable List<String> inNoFile;

  NamedColumns(RecordFolder folder, FileOptions options) {
    this.folder = folder;
    this.options = options;
  }

  /** Adds a fault for each column that these files lack, and all others too. */
  synchronized void refuseLackIn(OfficeFiles files, FileCheck.Result found) {
    if (inNoFile == null) {
      inNoFile = lackedByAll();
    }
    for (String name : found.lackingColumns()) {
      if (inNoFile.contains(name)) {
        found
            .faults()
            .add(
                """
                %s: An option names the column '%s', which no file of this load has. \
                Correct the name, or if only other files have it, add --optional-columns."""
                    .formatted(files.records(), name));
      }
    }
  }

  private List<String> lackedByAll() {
    List<String> lacking = new ArrayList<>(options.rows().namedColumns());
    for (OfficeFiles files : folder.offices().values()) {
      if (lacking.isEmpty()) {
        break;
      }
      try {
        lacking.retainAll(files.pin(options).columnsLackingAtTheStart());
      } catch (IOException | NearjoinException reportedByItsOwnLoad) {
        // A file that cannot be read shows no column.
      }
    }
    return lacking;
  }
}
