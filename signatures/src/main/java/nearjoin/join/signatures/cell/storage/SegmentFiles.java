package nearjoin.join.signatures.cell.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.Folders;

/** The names and formats of a table's files. Each segment has two. */
final class SegmentFiles {
  private static final FileFormat DATA = new FileFormat("cell signatures", 1);

  /** Version 1 has no entry for awaited rows. */
  private static final FileFormat INDEX = new FileFormat("cell index", 2, 1);

  private static final Pattern NAME = Pattern.compile("(?:signatures|index)-([0-9]{1,18})");

  private SegmentFiles() {}

  static AppendFile data(Path folder, long segment) {
    return new AppendFile(folder.resolve("signatures-" + segment), DATA);
  }

  static AppendFile index(Path folder, long segment) {
    return new AppendFile(folder.resolve("index-" + segment), INDEX);
  }

  /** The segments that have both of their files. */
  static Set<Long> numbersIn(Path folder) {
    try (Stream<Path> files = Files.list(folder)) {
      Map<Long, Long> counts =
          files
              .map(it -> NAME.matcher(it.getFileName().toString()))
              .filter(Matcher::matches)
              .collect(
                  Collectors.groupingBy(
                      it -> Long.valueOf(it.group(1)), HashMap::new, Collectors.counting()));
      counts.values().removeIf(count -> count < 2);
      return counts.keySet();
    } catch (IOException e) {
      throw DiskErrors.cannotRead(folder, e);
    }
  }

  static void deleteAllBut(Path folder, Set<Long> segments) {
    try {
      Folders.sweep(
          folder,
          name -> {
            Matcher file = NAME.matcher(name);
            return file.matches() && !segments.contains(Long.valueOf(file.group(1)));
          });
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(folder, e);
    }
  }
}
