package nearjoin.server.node.context;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;

/** A small file about the store, which must last as long as either of its copies does. */
public final class NoteOnBothDisks {
  private static final System.Logger LOG = System.getLogger(NoteOnBothDisks.class.getName());

  private final List<SealedFile> files;

  public NoteOnBothDisks(NodeContext context, String name, FileFormat format) {
    this(context.disk(), List.of(context.data(), context.mirror()), name, format);
  }

  public NoteOnBothDisks(Disk disk, List<Path> folders, String name, FileFormat format) {
    files =
        folders.stream().map(folder -> new SealedFile(disk, folder.resolve(name), format)).toList();
  }

  /** Throws if it is damaged. */
  public Optional<byte[]> read() {
    return files.stream().filter(SealedFile::exists).findFirst().map(SealedFile::read);
  }

  /** Returns whether it is written. A full disk takes no records either. */
  public boolean write(byte[] content) {
    try {
      files.forEach(file -> file.write(content));
      return true;
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, e.getMessage());
      return false;
    }
  }

  /** Returns whether it is gone. */
  public boolean delete() {
    for (SealedFile file : files) {
      try {
        file.disk().delete(file.path());
        file.disk().syncFolder(Objects.requireNonNull(file.path().getParent()));
      } catch (IOException e) {
        LOG.log(Level.WARNING, "Cannot delete {0}: {1}", file.path(), e);
        return false;
      }
    }
    return true;
  }
}
