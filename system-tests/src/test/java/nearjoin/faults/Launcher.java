package nearjoin.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import nearjoin.cli.Cli;
import nearjoin.config.NodeConfig;
import nearjoin.lab.local.LocalCluster;

/**
 * One release's commands for a local cluster, each run as a process.
 *
 * @param environment if empty, commands get {@code --cluster}
 */
record Launcher(Path program, Path cluster, Map<String, String> environment) {
  Launcher(Path program, Path cluster) {
    this(program, cluster, Map.of());
  }

  /** As a deployed client, which knows only these nodes' addresses. */
  Launcher reaching(List<String> nodes) throws IOException {
    List<String> urls = new ArrayList<>();
    for (String node : nodes) {
      urls.add("http://" + NodeConfig.read(LocalCluster.open(cluster).configFile(node)).http());
    }
    String secret = cluster.resolve("admin.token").toString();
    return new Launcher(
        program,
        cluster,
        Map.of("NEARJOIN_URL", String.join(",", urls), "NEARJOIN_CREDENTIAL_FILE", secret));
  }

  /** Starts the nodes that are down, on this release. */
  void up(Object... options) throws IOException, InterruptedException {
    exec(Stream.concat(Stream.of("cluster", "up", cluster), Stream.of(options)).toArray())
        .succeeded();
  }

  /** The output of a command that must succeed. */
  String run(Object... arguments) throws IOException, InterruptedException {
    Cli.Outcome outcome = attempt(arguments);
    assertThat(outcome.exitCode())
        .as("%s %s: %s%s", program, List.of(arguments), outcome.out(), outcome.err())
        .isZero();
    return outcome.out();
  }

  Cli.Outcome attempt(Object... arguments) throws IOException, InterruptedException {
    Stream<Object> access =
        environment.isEmpty() ? Stream.of("--cluster", cluster) : Stream.empty();
    return exec(Stream.concat(Stream.of(arguments), access).toArray());
  }

  private Cli.Outcome exec(Object... arguments) throws IOException, InterruptedException {
    Path out = Files.createTempFile("launcher", ".out");
    Path err = Files.createTempFile("launcher", ".err");
    ProcessBuilder builder =
        new ProcessBuilder(
                Stream.concat(Stream.of(program), Stream.of(arguments))
                    .map(Object::toString)
                    .toList())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(out.toFile())
            .redirectError(err.toFile());
    builder.environment().putAll(environment);
    Process process = builder.start();
    try {
      return new Cli.Outcome(process.waitFor(), Files.readString(out), Files.readString(err));
    } finally {
      process.destroyForcibly();
      Files.delete(out);
      Files.delete(err);
    }
  }
}
