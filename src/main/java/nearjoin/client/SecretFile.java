package nearjoin.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

  SecretFile(Path path) throws IOException {
    file = path.toRealPath();
  }

  String read() throws IOException {
    return Files.readString(file).strip();
  }

  /** The secrets that were made to follow this one, and that have not taken its place. */
  List<String> successorsOf(String secret) throws IOException {
    List<String> successors = new ArrayList<>();
    for (Path waiting : waitingBehind(secret)) {
      successors.add(Files.readString(waiting).strip());
    }
    return successors;
  }

  /** Returns once it is on disk, and readable by all who can read the file. */
  String newSuccessorOf(String secret) throws IOException {
    String next = HashedCredential.newSecret();
    Path waiting = placeOf(secret, next);
    PrivateFiles.write(waiting, next + "\n", file);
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
    return next;
  }

  /** Does nothing to a file in which somebody has put another secret meanwhile. */
  void replace(String secret, String successor) throws IOException {
    if (read().equals(secret)) {
      Disk.REAL.rename(placeOf(secret, successor), file);
      Disk.REAL.syncFolder(folder());
    }
    for (Path loser : waitingBehind(secret)) {
      Files.deleteIfExists(loser);
    }
  }

  private List<Path> waitingBehind(String secret) throws IOException {
    if (!Files.isReadable(folder())) {
      return List.of();
    }
    String prefix = prefixFor(secret);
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
