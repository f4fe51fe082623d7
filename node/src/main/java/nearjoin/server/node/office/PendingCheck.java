package nearjoin.server.node.office;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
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
 * that they were last found to lack. Without it, a restart while cut off would open the office. It
 * is kept on both disks.
 *
 * <pre>
 * nothing, or the position   in version 2, its branch (8)
 * </pre>
 */
final class PendingCheck {
  private static final System.Logger LOG = System.getLogger(PendingCheck.class.getName());
  private static final String NAME = "pending check";

  private final List<SealedFile> files;
  private final List<SealedFile> withBranch;

  PendingCheck(NodeContext context) {
    files = context.onBothDisks("pending-check", new FileFormat(NAME, 1));
    withBranch = context.onBothDisks("pending-check", new FileFormat(NAME, 2));
  }

  boolean exists() {
    return files.stream().anyMatch(SealedFile::exists);
  }

  synchronized Optional<BranchPosition> lacking() {
    return Stream.concat(
            withBranch.stream().map(it -> read(it, BranchPosition::read)),
            files.stream()
                .map(it -> read(it, in -> new BranchPosition(Position.read(in), Branch.NONE))))
        .flatMap(Optional::stream)
        .max(BranchPosition.ORDER);
  }

  /** A full disk takes no writes either, and the next refusal tries again. */
  synchronized void note(@Nullable BranchPosition lacking) {
    if (exists() && (lacking == null || lacking().equals(Optional.of(lacking)))) {
      return;
    } else if (lacking == null) {
      write(files, new byte[0]);
    } else if (lacking.branch() == Branch.NONE) {
      write(files, lacking.position().write(new ByteWriter()).toBytes());
    } else {
      write(withBranch, lacking.write(new ByteWriter()).toBytes());
    }
  }

  synchronized void passed() {
    for (SealedFile file : files) {
      try {
        if (file.exists()) {
          file.disk().delete(file.path());
          file.disk().syncFolder(Objects.requireNonNull(file.path().getParent()));
        }
      } catch (IOException e) {
        LOG.log(Level.WARNING, "Cannot delete {0}: {1}", file.path(), e);
      }
    }
  }

  private static void write(List<SealedFile> copies, byte[] content) {
    for (SealedFile copy : copies) {
      try {
        copy.write(content);
      } catch (NearjoinException e) {
        LOG.log(Level.WARNING, e.getMessage());
      }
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
