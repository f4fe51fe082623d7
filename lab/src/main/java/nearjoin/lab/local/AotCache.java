package nearjoin.lab.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.client.ClusterClient;
import nearjoin.common.disk.Folders;

/**
 * The JDK's ahead-of-time cache of a node's classes. Nodes that share one start sooner and take
 * less memory. It is recorded from an office of a tiny cluster that does one run.
 */
final class AotCache {
  private static final Duration TRAINING_DEADLINE = Duration.ofMinutes(2);

  private AotCache() {}

  /** Empty if the program does not run from jars, which the cache needs. */
  static Optional<Path> obtain(Path runFolder, Consumer<String> progress)
      throws IOException, InterruptedException {
    if (!Jvm.classPathEntries().allMatch(Files::isRegularFile)) {
      return Optional.empty();
    }
    Path cache = runFolder.resolve("node-" + buildStamp() + ".aot");
    if (Files.notExists(cache)) {
      progress.accept("Training a class cache for the nodes to share...");
      Path scratch = Files.createTempDirectory(runFolder, "training");
      Path recorded = scratch.resolve("node.aot");
      train(scratch, recorded);
      Files.move(recorded, cache, StandardCopyOption.ATOMIC_MOVE);
      Folders.delete(scratch);
    }
    return Optional.of(cache);
  }

  private static void train(Path folder, Path cache) throws IOException, InterruptedException {
    LocalCluster cluster =
        LocalCluster.create(folder, LocalPlan.of(List.of("voter", "trainee")).owners(1));
    try (ClusterClient client = ClusterClient.of(folder)) {
      // Classes linked ahead of time would all be loaded, and dirty 4 MB more in every node.
      ProcessHandle trainee =
          cluster.spawn(
              "trainee",
              List.of(Jvm.SMALL_COLLECTOR, "-XX:AOTCacheOutput=" + cache, "-XX:-AOTClassLinking"));
      cluster.up(_ -> {});
      for (String office : client.offices()) {
        client.office(office).write(records());
      }
      client.runs().run(TRAINING_DEADLINE);
      // The cache is written as the JVM exits, which takes longer than a stop allows.
      trainee.destroy();
      trainee.onExit().join();
    } finally {
      cluster.down();
    }
  }

  private static byte[] records() {
    return IntStream.range(0, 200)
        .mapToObj(i -> "{\"id\":\"" + i + "\",\"text\":\"Deed " + i + " of lot " + i % 7 + "\"}\n")
        .collect(Collectors.joining())
        .getBytes(UTF_8);
  }

  /** A cache fits only the JDK and the jars that made it. */
  private static String buildStamp() {
    List<Long> times = Jvm.classPathEntries().map(jar -> jar.toFile().lastModified()).toList();
    return Integer.toHexString(
        List.of(Runtime.version().toString(), Jvm.classPath(), times).hashCode());
  }
}
