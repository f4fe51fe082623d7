package nearjoin.faults;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** What bad disks and careless operators do to a folder. */
public final class Folders {
  private Folders() {}

  public static void wipe(Path folder) {
    try {
      for (Path path : walk(folder).reversed()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * It copies a running node's folder too: again and again, until no file came or went meanwhile.
   */
  public static void replace(Path folder, Path withCopyOf) {
    try {
      Files.createDirectories(folder.getParent());
      List<Path> copied;
      do {
        wipe(folder);
        copied = walk(withCopyOf);
        for (Path path : copied) {
          copyIfPresent(path, folder.resolve(withCopyOf.relativize(path)));
        }
      } while (!copied.equals(walk(withCopyOf)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void emptyTermFile(Path runLog) {
    try {
      for (Path file : walk(runLog)) {
        if (file.endsWith("raft-meta")) {
          Files.write(file, new byte[0]);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Flips a bit in one file, cuts it short or removes it, and says which. */
  public static String damage(Path folder, Random random) {
    try {
      List<Path> files =
          walk(folder).stream()
              .filter(path -> path.toFile().isFile() && path.toFile().length() > 0)
              .toList();
      if (files.isEmpty()) {
        return "found no file";
      }
      Path file = files.get(random.nextInt(files.size()));
      return damageFile(file, random) + " " + folder.relativize(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String damageFile(Path file, Random random) throws IOException {
    int harm = random.nextInt(4);
    if (harm == 0) {
      Files.delete(file);
      return "removed";
    }
    try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
      long offset = random.nextLong(open.length());
      if (harm == 1) {
        open.setLength(offset);
        return "cut to " + offset + " bytes";
      }
      open.seek(offset);
      int flipped = open.read() ^ (1 << random.nextInt(Byte.SIZE));
      open.seek(offset);
      open.write(flipped);
      return "flipped a bit at " + offset + " in";
    }
  }

  private static void copyIfPresent(Path from, Path to) throws IOException {
    try {
      Files.copy(from, to);
    } catch (NoSuchFileException vanished) {
      // The node removed it after the listing.
    }
  }

  /** The files and folders whose names start so. */
  public static List<Path> named(Path folder, String prefix) throws IOException {
    return walk(folder).stream()
        .filter(path -> path.getFileName().toString().startsWith(prefix))
        .toList();
  }

  /** Sorted, so parents come first. Unlike {@link Files#walk}, it lets a node delete files. */
  public static List<Path> walk(Path folder) throws IOException {
    List<Path> paths = new ArrayList<>();
    Files.walkFileTree(
        folder,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
            return visitFile(path, attributes);
          }

          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
            paths.add(path);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException e) throws IOException {
            return e instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(path, e);
          }
        });
    return paths.stream().sorted().toList();
  }
}
