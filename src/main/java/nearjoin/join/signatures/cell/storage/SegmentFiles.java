package nearjoin.join.signatures.cell.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
