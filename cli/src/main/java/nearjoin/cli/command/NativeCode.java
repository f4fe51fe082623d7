package nearjoin.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Tells zstd, SQLite and Snappy where to unpack their machine code. Hardened systems mount the
 * temporary folder {@code noexec}.
 */
public final class NativeCode {
  private static final List<String> FOLDER_PROPERTIES =
      List.of("ZstdTempFolder", "org.sqlite.tmpdir", "org.xerial.snappy.tempdir");

  private NativeCode() {}

  /** Call it before any of them is used. */
  public static void prepare() {
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    Path cache = Path.of(System.getProperty("user.home"), ".cache", "nearjoin");
    Path chosen = firstUsable(List.of(temporary, cache));
    if (!chosen.equals(temporary)) {
      FOLDER_PROPERTIES.forEach(
          name -> System.getProperties().putIfAbsent(name, chosen.toString()));
    }
  }

  public static Path firstUsable(List<Path> folders) {
    return folders.stream()
        .filter(NativeCode::letsProgramsRun)
        .findFirst()
        .orElseThrow(
            () ->
                new NearjoinException(
                    ErrorCode.DISK_FAILED,
                    """
                    A library must be unpacked, but the folders %s cannot be written or are mounted \
                    noexec. Name another: NEARJOIN_JAVA_OPTS=-Djava.io.tmpdir=FOLDER"""
                        .formatted(folders)));
  }

  private static boolean letsProgramsRun(Path folder) {
    try {
      if (!Files.isDirectory(folder)) {
        Files.createDirectories(folder);
      }
      Path trial = Files.createTempFile(folder, "nearjoin", "");
      try {
        return trial.toFile().setExecutable(true) && Files.isExecutable(trial);
      } finally {
        Files.delete(trial);
      }
    } catch (IOException e) {
      return false;
    }
  }
}
