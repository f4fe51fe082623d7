package nearjoin.join.signatures.cell.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.Folders;

/** The names and formats of a table's files. Each generation has two. */
final class TableFiles {
  private static final FileFormat DATA = new FileFormat("cell signatures", 1);
  private static final FileFormat INDEX = new FileFormat("cell index", 1);

  private TableFiles() {}

  static AppendFile data(Path folder, long generation) {
    return new AppendFile(folder.resolve("signatures-" + generation), DATA);
  }

  static AppendFile index(Path folder, long generation) {
    return new AppendFile(folder.resolve("index-" + generation), INDEX);
  }

  static void deleteAllBut(Path folder, List<Long> generations) {
    try {
      Folders.sweep(
          folder,
          name ->
              name.matches("(signatures|index)-[0-9]+")
                  && generations.stream().noneMatch(kept -> name.endsWith("-" + kept)));
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(folder, e);
    }
  }
}
