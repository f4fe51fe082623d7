package nearjoin.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * One life of a node's process.
 *
 * @param logStart how long the node's log was before this life
 */
record StartedProcess(ProcessHandle handle, Path log, int logStart) {
  private static final String STARTED = " listens for nodes on ";

  static int lengthOf(Path log) {
    return read(log).length();
  }

  /** Whether it has logged that its start is over. */
  boolean hasStarted() {
    return read(log).indexOf(STARTED, logStart) >= 0;
  }

  AssertionError endedByItself() {
    return new AssertionError(
        "A node has ended by itself. %s has:%n%s".formatted(log, read(log).substring(logStart)));
  }

  private static String read(Path log) {
    try {
      return Files.exists(log) ? Files.readString(log, ISO_8859_1) : "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
