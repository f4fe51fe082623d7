package nearjoin.cluster.resultstore;

import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;

/**
 * The highest version for which a {@link VersionedFolder} has saved a file, and the files that are
 * from before it. It lies beside the files, so it goes back with them if the disk does. For one
 * thread at a time.
 */
final class PromisedVersion {
  /** Version 1 lists no files. */
  private static final FileFormat FORMAT = new FileFormat("promised version", 2, 1);

  private record Note(long version, Set<String> olderFiles) {}

  private final SealedFile file;
  private final Sweeper folder;

  /** Without one, every file counts as promised. */
  private final Optional<Note> atStart;

  private Optional<Note> note;

  PromisedVersion(Disk disk, Path path, Sweeper folder) {
    this.folder = folder;
    file = new SealedFile(disk, path.resolve("promised-version"), FORMAT);
    atStart = read(file);
    note = atStart;
  }

  /** All files that may have been saved, before this start, for this version or a later one. */
  Set<String> mayBePromisedFor(long version) {
    long reached = atStart.map(Note::version).orElse(Long.MAX_VALUE);
    Set<String> names = new TreeSet<>(reached < version ? Set.of() : folder.list());
    atStart.filter(_ -> reached == version).ifPresent(it -> names.removeAll(it.olderFiles()));
    return names;
  }

  /** Must precede the saving of a file. */
  void raise(long version) {
    if (note.isEmpty()) {
      write(new Note(version, Set.of()));
    } else if (version > note.get().version()) {
      write(new Note(version, folder.list()));
    }
  }

  /** Must precede a promise of the file, since an older one may have the same content. */
  void renew(String name) {
    Note last = note.orElseThrow();
    if (last.olderFiles().contains(name)) {
      Set<String> others = new TreeSet<>(last.olderFiles());
      others.remove(name);
      write(new Note(last.version(), others));
    }
  }

  private void write(Note next) {
    ByteWriter out = new ByteWriter().number(next.version());
    file.write(out.list(next.olderFiles(), out::text).toBytes());
    note = Optional.of(next);
  }

  private static Optional<Note> read(SealedFile file) {
    try {
      ByteReader in = new ByteReader(file.read());
      long version = in.number();
      return Optional.of(
          new Note(version, in.remaining() == 0 ? Set.of() : Set.copyOf(in.list(in::text))));
    } catch (NearjoinException _) {
      return Optional.empty();
    }
  }
}
