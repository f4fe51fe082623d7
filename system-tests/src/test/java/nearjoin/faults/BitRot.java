package nearjoin.faults;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Flips bits in the files of a running node. It does so in place, so that mappings see it too. */
final class BitRot {
  private static final int FILES = 3;

  private BitRot() {}

  /** Returns what it did. */
  static String strike(Path folder, Random random) {
    List<File> files = filesUnder(folder.toFile());
    List<Path> struck = new ArrayList<>();
    for (int i = 0; i < FILES && !files.isEmpty(); i++) {
      Path file = files.remove(random.nextInt(files.size())).toPath();
      try (FileChannel open =
          FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        long offset = random.nextLong(Math.max(1, open.size()));
        ByteBuffer one = ByteBuffer.allocate(1);
        if (open.read(one, offset) == 1) {
          open.write(
              one.put(0, (byte) (one.get(0) ^ (1 << random.nextInt(Byte.SIZE)))).flip(), offset);
          struck.add(folder.relativize(file));
        }
      } catch (IOException _) {
        // The node has removed it since the listing.
      }
    }
    return "flipped a bit in each of " + struck;
  }

  private static List<File> filesUnder(File folder) {
    List<File> found = new ArrayList<>();
    File[] entries = folder.listFiles();
    if (entries != null) {
      Arrays.sort(entries);
      for (File entry : entries) {
        found.addAll(entry.isFile() ? List.of(entry) : filesUnder(entry));
      }
    }
    return found;
  }
}
