package nearjoin.cluster.backup;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.Objects;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** A backup of the voters, as a file on the operator's machine. */
public record BackupArchive(Path file) {
  /** Takes an entry's checked content. */
  public interface Visitor {
    void visit(BackupEntry entry, byte[] content) throws InterruptedException;
  }

  /** Makes the file, for its owner alone, only once the stream has proved to be a whole backup. */
  public BackupContents save(InputStream stream, Disk disk)
      throws IOException, InterruptedException {
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    // The JDK gives a temporary file no permissions but its owner's.
    Path pending =
        Files.createTempFile(folder, file.getFileName() + ".", SealedFile.PENDING_SUFFIX);
    try {
      try (FileChannel channel = disk.open(pending, StandardOpenOption.WRITE)) {
        stream.transferTo(Channels.newOutputStream(channel));
        channel.force(true);
      }
      BackupContents contents = BackupContents.of(new BackupArchive(pending));
      disk.rename(pending, file);
      disk.syncFolder(folder);
      return new BackupContents(
          this, contents.saved(), contents.state(), contents.lacking(), contents.lackingEntities());
    } finally {
      disk.delete(pending);
    }
  }

  public SavedState state() throws IOException, InterruptedException {
    return open(
        zip -> {
          ZipEntry state = zip.getEntry(BackupEntry.STATE.name());
          if (state == null) {
            throw new ZipException("it lacks the run log's state");
          }
          return SavedState.decode(content(zip, state));
        });
  }

  /** Visits every entry but the state. */
  public void forEachFile(Visitor visitor) throws IOException, InterruptedException {
    var _ =
        open(
            zip -> {
              for (ZipEntry entry : Collections.list(zip.entries())) {
                if (!entry.getName().equals(BackupEntry.STATE.name())) {
                  visitor.visit(BackupEntry.named(entry.getName()), content(zip, entry));
                }
              }
              return zip;
            });
  }

  private interface Reader<T> {
    T read(ZipFile zip) throws IOException, InterruptedException;
  }

  private <T> T open(Reader<T> reader) throws IOException, InterruptedException {
    try (ZipFile zip = new ZipFile(file.toFile())) {
      return reader.read(zip);
    } catch (ZipException | EOFException e) {
      throw new NearjoinException(
          ErrorCode.DAMAGED,
          file + " is not a whole backup of the voters: " + e.getMessage() + ".",
          e);
    }
  }

  private static byte[] content(ZipFile zip, ZipEntry entry) throws IOException {
    try (InputStream in = zip.getInputStream(entry)) {
      return BackupEntry.named(entry.getName()).check(in.readAllBytes());
    }
  }
}
