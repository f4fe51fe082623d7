package nearjoin.lab.bench;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Another program, run with no shell in between. */
record Tool(List<String> command) {
  private static final int QUOTED_CHARS = 1000;

  static Tool of(String... command) {
    return new Tool(List.of(command));
  }

  Tool with(List<String> arguments) {
    return new Tool(Stream.concat(command.stream(), arguments.stream()).toList());
  }

  Tool with(String... arguments) {
    return with(List.of(arguments));
  }

  String run() throws IOException, InterruptedException {
    return run(_ -> {});
  }

  /** Returns all that it printed, or throws with the end of that if it failed. */
  String run(Consumer<String> eachLine) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    process.getOutputStream().close();
    var output = new StringBuilder();
    try (BufferedReader lines = process.inputReader()) {
      lines.lines().forEach(eachLine.andThen(line -> output.append(line).append('\n')));
    }
    if (process.waitFor() != 0) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "%s failed with exit code %d: %s"
              .formatted(
                  command.getFirst(),
                  process.exitValue(),
                  output.substring(Math.max(0, output.length() - QUOTED_CHARS)).strip()));
    }
    return output.toString();
  }
}
