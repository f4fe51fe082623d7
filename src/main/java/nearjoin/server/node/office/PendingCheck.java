package nearjoin.server.node.office;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Branch;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import nearjoin.server.node.context.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * A note that this disk's records have yet to pass a check against the run log, with the position
 * that they were last found to lack. Without it, a restart while cut off would open the office.
 *
 * <pre>
 * nothing, or the position   in version 2, its branch (8)
 * </pre>
 */
final class PendingCheck {
  private static final System.Logger LOG = System.getLogger(PendingCheck.class.getName());
  private static final String NAME = "pending check";

  private final Path folder;
  private final SealedFile file;
  private final SealedFile withBranch;

  PendingCheck(NodeContext context) {
    folder = context.data();
    file = new SealedFile(context.disk(), folder.resolve("pending-check"), new FileFormat(NAME, 1));
    withBranch = new SealedFile(context.disk(), file.path(), new FileFormat(NAME, 2));
  }

  boolean exists() {
    return file.exists();
  }

  synchronized Optional<BranchPosition> lacking() {
    return read(withBranch, BranchPosition::read)
        .or(() -> read(file, in -> new BranchPosition(Position.read(in), Branch.NONE)));
  }

  /** A full disk takes no writes either, and the next refusal tries again. */
  synchronized void note(@Nullable BranchPosition lacking) {
    try {
      if (!exists() || (lacking != null && !lacking().equals(Optional.of(lacking)))) {
        write(lacking);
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

  private void write(@Nullable BranchPosition lacking) {
    if (lacking == null) {
      file.write(new byte[0]);
    } else if (lacking.branch() == Branch.NONE) {
      file.write(lacking.position().write(new ByteWriter()).toBytes());
    } else {
      withBranch.write(lacking.write(new ByteWriter()).toBytes());
    }
  }

  private static Optional<BranchPosition> read(
      SealedFile version, Function<ByteReader, BranchPosition> decoder) {
    try {
      return Optional.of(new ByteReader(version.read()))
          .filter(in -> in.remaining() > 0)
          .map(decoder);
    } catch (NearjoinException _) {
      return Optional.empty();
    }
  }
}
