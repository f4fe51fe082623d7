package nearjoin.lab.bench;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import nearjoin.lab.bench.BenchReport.Resources;

/** Samples the nodes' processor time and memory, from its creation until it is closed. */
final class Usage implements AutoCloseable {
  private static final Pattern PROPORTIONAL_SET = Pattern.compile("\\bPss: +([0-9]+) kB");
  private static final long PAUSE_MILLIS = 500;

  /** Reading a node's memory walks its page tables, so large clusters are sampled less often. */
  private static final long PAUSE_MILLIS_PER_NODE = 10;

  private final TestCluster cluster;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Map<ProcessHandle, Double> cpuSecondsSeen = new HashMap<>();
  private final Map<String, Double> cpuSecondsByOffice = new HashMap<>();
  private long peakBytes;
  private long largestNodeBytes;

  Usage(TestCluster cluster) {
    this.cluster = cluster;
    cluster.processes().values().forEach(process -> cpuSecondsSeen.put(process, cpuOf(process)));
    long pause = PAUSE_MILLIS + PAUSE_MILLIS_PER_NODE * cpuSecondsSeen.size();
    var _ = timer.scheduleWithFixedDelay(this::sample, pause, pause, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    timer.close();
    sample();
  }

  synchronized double cpuSeconds(String office) {
    return cpuSecondsByOffice.getOrDefault(office, 0.0);
  }

  synchronized Resources total() throws IOException {
    return new Resources(
        cpuSecondsByOffice.values().stream().mapToDouble(Double::doubleValue).sum(),
        peakBytes,
        largestNodeBytes,
        sizeOf(cluster.folder()));
  }

  private synchronized void sample() {
    long total = 0;
    for (var node : cluster.processes().entrySet()) {
      double seen = cpuSecondsSeen.getOrDefault(node.getValue(), 0.0);
      double now = Math.max(seen, cpuOf(node.getValue()));
      cpuSecondsSeen.put(node.getValue(), now);
      cpuSecondsByOffice.merge(node.getKey(), now - seen, Double::sum);
      long bytes = memoryOf(node.getValue());
      largestNodeBytes = Math.max(largestNodeBytes, bytes);
      total += bytes;
    }
    peakBytes = Math.max(peakBytes, total);
  }

  private static double cpuOf(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  private static long memoryOf(ProcessHandle process) {
    try {
      Path rollup = Path.of("/proc", Long.toString(process.pid()), "smaps_rollup");
      Matcher size = PROPORTIONAL_SET.matcher(Files.readString(rollup));
      return size.find() ? 1024 * Long.parseLong(size.group(1)) : 0;
    } catch (IOException justEnded) {
      return 0;
    }
  }

  /** Nodes may delete files during the walk. */
  static long sizeOf(Path folder) throws IOException {
    long[] total = {0};
    Set<Object> seen = new HashSet<>();
    Files.walkFileTree(
        folder,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            // Generations share files as hard links, which take their room once.
            if (attributes.fileKey() == null || seen.add(attributes.fileKey())) {
              total[0] += attributes.size();
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException gone) {
            return FileVisitResult.CONTINUE;
          }
        });
    return total[0];
  }
}
