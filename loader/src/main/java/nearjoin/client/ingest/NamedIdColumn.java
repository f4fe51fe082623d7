package nearjoin.client.ingest;

import java.io.IOException;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * A folder's CSV files may need {@code --id-column} while its JSON records have ids of their own.
 * If no file has that column, its name is more likely mistyped, and the ids would be wrong.
 */
final class NamedIdColumn {
  private final RecordFolder folder;
  private final FileOptions options;
  private @Nullable Boolean inSomeFile;

  NamedIdColumn(RecordFolder folder, FileOptions options) {
    this.folder = folder;
    this.options = options;
  }

  /** Adds a note or a fault about files whose records kept their own ids. */
  synchronized void explainLackIn(OfficeFiles files, FileCheck.Result found) {
    if (inSomeFile == null) {
      inSomeFile =
          folder.offices().values().stream()
              .anyMatch(other -> !other.equals(files) && hasColumn(other));
    }
    String lack =
        "%s: No record has a field %s".formatted(files.records(), options.rows().id().wanted());
    if (inSomeFile) {
      found.notes().add(lack + ", so each keeps its own 'id'.");
    } else {
      found.faults().add(lack + ". If their own 'id' will do, say so with --id-column id.");
    }
  }

  private boolean hasColumn(OfficeFiles files) {
    try {
      return files.pin(options).hasNamedIdColumn();
    } catch (IOException | NearjoinException reportedByItsOwnLoad) {
      return false;
    }
  }
}
