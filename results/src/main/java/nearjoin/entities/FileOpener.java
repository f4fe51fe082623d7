package nearjoin.entities;

import java.util.Optional;
import nearjoin.results.format.PagedFile;

/** Opens a table's file by its digest. */
public interface FileOpener {
  /** Empty if it is lost. */
  Optional<PagedFile> open(String digest) throws InterruptedException;
}
