package nearjoin.server.node.office;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.server.node.context.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * A note that this disk's records have yet to pass a check against the run log, with the position
 * that they were last found to lack. Without it, a restart while cut off would open the office.
 */
final class PendingCheck {
  private static final System.Logger LOG = System.getLogger(PendingCheck.class.getName());
  private static final FileFormat FORMAT = new FileFormat("pending check", 1);

  private final Path folder;
  private final SealedFile file;

  PendingCheck(NodeContext context) {
    folder = context.data();
    file = new SealedFile(context.disk(), folder.resolve("pending-check"), FORMAT);
  }

  boolean exists() {
    return file.exists();
  }

  synchronized Optional<Position> lacking() {
    try {
      return Optional.of(new ByteReader(file.read()))
          .filter(in -> in.remaining() > 0)
          .map(Position::read);
    } catch (NearjoinException _) {
      return Optional.empty();
    }
  }

  /** A full disk takes no writes either, and the next refusal tries again. */
  synchronized void note(@Nullable Position lacking) {
    try {
      if (!exists() || (lacking != null && !lacking().equals(Optional.of(lacking)))) {
        file.write(lacking == null ? new byte[0] : lacking.write(new ByteWriter()).toBytes());
      }
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, e.getMessage());
    }
  }

  synchronized void passed() {
    try {
      if (exists()) {
        file.disk().delete(file.path());
        file.disk().syncFolder(folder);
      }
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Cannot delete {0}: {1}", file.path(), e);
    }
  }
}
