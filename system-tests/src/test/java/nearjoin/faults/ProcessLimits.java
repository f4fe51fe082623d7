package nearjoin.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Starves a running process that a test has started, by its soft limits. */
public record ProcessLimits(long pid) {
  /** Every write to a file then fails, as on a full disk. Files can still be made and renamed. */
  public void setDiskFull(boolean full) {
    limit("--fsize", full);
  }

  public void setOutOfDescriptors(boolean out) {
    limit("--nofile", out);
  }

  private void limit(String resource, boolean toZero) {
    String soft = toZero ? "0" : prlimit(resource, "--output=HARD", "--noheadings").strip();
    prlimit(resource + "=" + soft + ":");
  }

  private String prlimit(String... options) {
    List<String> command = new ArrayList<>(List.of("prlimit", "--pid=" + pid));
    command.addAll(List.of(options));
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new AssertionError(command + " failed: " + output);
      }
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
