package nearjoin.lab.local;

import com.github.luben.zstd.util.ZstdVersion;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The JVM options that let a thousand nodes share a machine. */
final class Jvm {
  /** The collector with the least memory and the fewest threads. */
  static final String SMALL_COLLECTOR = "-XX:+UseSerialGC";

  /** A heap fit for a real office is collected as a deployed node's is: writes wait for pauses. */
  private static final int REAL_OFFICE_HEAP_MB = 2048;

  private static final String SHORT_PAUSES = "-XX:MaxGCPauseMillis=10";

  private static final String VECTORS = "--add-modules=jdk.incubator.vector";

  private static final List<String> COMMON =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData");

  /** Threads count too: a thousand nodes must stay under a common pid_max of 32,768. */
  private static final List<String> LEAN =
      List.of(
          "-Xms8m",
          "-Xss256k",
          "-XX:ActiveProcessorCount=2",
          "-XX:TieredStopAtLevel=1",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-AOTReplayTraining",
          // The quick compiler costs less than a few thousand turns of a loop in the interpreter.
          "-XX:Tier3BackEdgeThreshold=2000",
          "-XX:Tier3MinInvocationThreshold=10",
          "-XX:Tier3CompileThreshold=1000",
          // On a crowded machine it would wait for a core, while the interpreter ran on.
          "-Xbatch",
          // It has no instruction for these, and would call them from the hottest loops.
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=inline,java.lang.Long::bitCount",
          "-XX:CompileCommand=inline,java.lang.Math::*ultiplyHigh",
          "--finalization=disabled",
          "-XX:AsyncDeflationInterval=10000",
          "-XX:MinHeapFreeRatio=15",
          "-XX:MaxHeapFreeRatio=30",
          "-XX:-ShrinkHeapInSteps",
          "-Djdk.nio.maxCachedBufferSize=65536");

  /**
   * A night takes branches that a first run never does. Compiling them all at once spares it
   * throwing code away and compiling it again.
   */
  private static final List<String> EVERY_BRANCH =
      List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0");

  /** Until the join is optimised, its threads fight over the counters of its profile. */
  private static final List<String> EARLY_JOIN =
      List.of(
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=CompileThresholdScaling,nearjoin.join.signatures.cell.*::*,0.1");

  /**
   * Owners all compute at the same moments. If each took a large machine for its own, its threads
   * would mostly fight over cache lines, and its compilers over the same cores.
   */
  private static final int MOST_CORES = 8;

  private final List<String> shared = new ArrayList<>(COMMON);

  /** Unpacks zstd's native library once. Each JVM would otherwise unpack and map its own copy. */
  Jvm(Path runFolder) throws IOException {
    String platform =
        System.getProperty("os.name").toLowerCase(Locale.ROOT)
            + "/"
            + System.getProperty("os.arch");
    unpack("/" + platform + "/libzstd-jni-" + ZstdVersion.VERSION + ".so", runFolder)
        .ifPresent(file -> shared.add("-DZstdNativePath=" + file));
  }

  static String java() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  static String classPath() {
    return classPathEntries().map(Path::toString).collect(Collectors.joining(File.pathSeparator));
  }

  /** This program's, less the lab's own jar and the libraries of files' formats. */
  static Stream<Path> classPathEntries() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath())
        .filter(entry -> !entry.endsWith("nearjoin-lab.jar"))
        .filter(entry -> !entry.endsWith("formats/" + entry.getFileName()));
  }

  /** At a fixed address, so that all processes share the cache's pages. */
  void useAotCache(Path cache) {
    shared.addAll(
        List.of(
            "-XX:AOTCache=" + cache,
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:ArchiveRelocationMode=0"));
  }

  List<String> optionsFor(LocalNode node, List<String> extra) {
    List<String> options = new ArrayList<>(shared);
    options.add("-Xmx" + node.heapMb() + "m");
    boolean realSize = !node.lean() && node.heapMb() >= REAL_OFFICE_HEAP_MB;
    options.add(realSize ? SHORT_PAUSES : SMALL_COLLECTOR);
    if (node.lean()) {
      options.addAll(LEAN);
      options.add("-Xmn" + node.heapMb() / 16 + "m");
    } else {
      options.addAll(EVERY_BRANCH);
      options.addAll(EARLY_JOIN);
      options.add("-Xms" + node.heapMb() / 8 + "m");
    }
    if (realSize && node.ownerFit()) {
      // As a deployed node has, for a large cell's join. The JVM then cannot use a class cache.
      options.removeIf(option -> option.startsWith("-XX:AOTCache="));
      options.add(VECTORS);
      if (Files.exists(Path.of("/sys/kernel/mm/transparent_hugepage"))) {
        options.add("-XX:+UseTransparentHugePages");
      }
    }
    int cores = Runtime.getRuntime().availableProcessors();
    if (node.ownerFit() && !node.head()) {
      cores = Math.min(cores, MOST_CORES);
      options.add("-XX:ActiveProcessorCount=" + cores);
    }
    // Virtual threads are not preempted. Spare carriers keep busy handlers from muting a node.
    int carriers = node.lean() ? 4 : Math.max(8, cores);
    options.add("-Djdk.virtualThreadScheduler.parallelism=" + carriers);
    options.addAll(extra);
    if (extra.stream().anyMatch(option -> option.startsWith("-XX:AOTCacheOutput="))) {
      // A cache fits only JVMs with the same modules, and is for the offices that own no cell.
      options.remove(VECTORS);
    }
    return options;
  }

  /** Empty on a platform where the library has another name. It then unpacks itself. */
  private static Optional<Path> unpack(String resource, Path folder) throws IOException {
    Path file = folder.resolve(Path.of(resource).getFileName());
    try (InputStream library = Jvm.class.getResourceAsStream(resource)) {
      if (library != null && Files.notExists(file)) {
        Path pending = Files.createTempDirectory(Files.createDirectories(folder), "pending");
        Files.copy(library, pending.resolve("library"));
        Files.move(pending.resolve("library"), file, StandardCopyOption.ATOMIC_MOVE);
        Files.delete(pending);
      }
      return library == null ? Optional.empty() : Optional.of(file);
    }
  }
}
