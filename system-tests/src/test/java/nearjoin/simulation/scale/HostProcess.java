package nearjoin.simulation.scale;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The benchmark's end of one {@link NodeHost}, which ends when the benchmark does. */
final class HostProcess {
  static final ObjectMapper JSON = new ObjectMapper();

  private final List<String> nodes;
  private final Path log;
  private final Process process;

  HostProcess(Setup setup, List<String> nodes, String... javaOptions) {
    this.nodes = nodes;
    log = setup.folder().resolve("_" + nodes.getFirst() + ".log");
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(List.of(javaOptions));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), NodeHost.class.getName()));
    command.addAll(setup.arguments());
    try {
      process = new ProcessBuilder(command).redirectError(log.toFile()).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<String> nodes() {
    return nodes;
  }

  long pid() {
    return process.pid();
  }

  /** For those of the nodes that are here. */
  Object tell(NodeHost.Step step, Collection<String> someNodes) {
    return ask(
        step, Object.class, nodes.stream().filter(someNodes::contains).toArray(String[]::new));
  }

  <T> T ask(NodeHost.Step step, Class<T> answer, String... words) {
    try {
      process.outputWriter(UTF_8).append(step + " " + String.join(" ", words) + "\n").flush();
      String line = process.inputReader(UTF_8).readLine();
      if (line == null) {
        throw new AssertionError(step + " failed. See " + log);
      }
      return JSON.readValue(line, answer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
