package nearjoin.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.config.access.HashedCredential;

/**
 * The file with a credential's secret. Its next secret waits beside it from before the cluster
 * hears of it, so that neither a crash nor a lost answer loses the only copy. Processes that share
 * the file need no lock, since the cluster takes only one successor of a secret.
 */
final class SecretFile {
  private static final int HASH_DIGITS = 12;

  private final Path file;
  private final Disk disk;

  SecretFile(Path path) throws IOException {
    this(path, Disk.REAL);
  }

  SecretFile(Path path, Disk disk) throws IOException {
    this.disk = disk;
    file = path.toRealPath();
  }

  String read() throws IOException {
    return Files.readString(file).strip();
  }

  /** The secrets that were made to follow this one, and that have not taken its place. */
  List<String> successorsOf(String secret) throws IOException {
    List<String> successors = new ArrayList<>();
    for (Path waiting : waitingBehind(secret)) {
      try {
        successors.add(Files.readString(waiting).strip());
      } catch (NoSuchFileException _) {
        // Another process has moved it in, or dropped it for the one that it moved in.
      }
    }
    return successors;
  }

  /** Returns once it is on disk, and readable by all who can read the file. */
  String newSuccessorOf(String secret) throws IOException {
    requireReplaceable(secret);
    String next = HashedCredential.newSecret();
    writeBeside(placeOf(secret, next), next);
    return next;
  }

  /**
   * Replaces the file by a copy of itself, which fails if it is immutable or mounted by itself. No
   * copy overwrites a successor: one that waits already is seen here, and {@link #replace} deletes
   * the copies before a later one moves in.
   */
  private void requireReplaceable(String secret) throws IOException {
    Path copy = folder().resolve(copyPrefix() + UUID.randomUUID());
    try {
      writeBeside(copy, secret);
      if (waitingBehind(secret).isEmpty() && read().equals(secret)) {
        disk.rename(copy, file);
      }
    } catch (NoSuchFileException _) {
      // Another process is replacing the file.
    } finally {
      Files.deleteIfExists(copy);
    }
  }

  private void writeBeside(Path waiting, String secret) throws IOException {
    PrivateFiles.write(waiting, secret + "\n", file);
    try {
      PosixFileAttributes wanted = Files.readAttributes(file, PosixFileAttributes.class);
      var view = Files.getFileAttributeView(waiting, PosixFileAttributeView.class);
      view.setOwner(wanted.owner());
      view.setGroup(wanted.group());
      view.setPermissions(wanted.permissions());
    } catch (IOException e) {
      Files.delete(waiting);
      throw e;
    }
  }

  /** Does nothing to a file in which somebody has put another secret meanwhile. */
  void replace(String secret, String successor) throws IOException {
    if (read().equals(secret)) {
      for (Path copy : startingWith(copyPrefix())) {
        Files.deleteIfExists(copy);
      }
      disk.rename(placeOf(secret, successor), file);
      disk.syncFolder(folder());
    }
    for (Path loser : waitingBehind(secret)) {
      Files.deleteIfExists(loser);
    }
  }

  private List<Path> waitingBehind(String secret) throws IOException {
    return startingWith(prefixFor(secret));
  }

  private String copyPrefix() {
    return file.getFileName() + ".probe-";
  }

  private List<Path> startingWith(String prefix) throws IOException {
    if (!Files.isReadable(folder())) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder())) {
      return files.filter(it -> it.getFileName().toString().startsWith(prefix)).sorted().toList();
    }
  }

  private Path placeOf(String secret, String successor) {
    return folder().resolve(prefixFor(secret) + shortHash(successor));
  }

  private String prefixFor(String secret) {
    return file.getFileName() + ".next-" + shortHash(secret) + "-";
  }

  private Path folder() {
    return Objects.requireNonNull(file.getParent());
  }

  private static String shortHash(String secret) {
    return HashedCredential.hash(secret).substring(0, HASH_DIGITS);
  }
}
