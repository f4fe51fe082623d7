package nearjoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import nearjoin.config.Protocol;
import nearjoin.faults.Fault;
import nearjoin.faults.Folders;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Plays seeds side by side. Each subclass gets a JVM of its own. Takes {@code -Dseeds}, {@code
 * -Dfirst.seed}, {@code -Dreviewed.seeds}, {@code -Druled.seeds}, {@code -Dhub.seeds}, {@code
 * -Dsnapshots.every} and {@code -Dat.once}; see docs/internals/testing.md.
 */
abstract class SeededSimulations {
  private static final int SEEDS = Integer.getInteger("seeds", 200);
  static final int REVIEWED_SEEDS = Integer.getInteger("reviewed.seeds", 6);
  static final int RULED_SEEDS = Integer.getInteger("ruled.seeds", 6);
  static final int HUB_SEEDS = Integer.getInteger("hub.seeds", 12);
  static final int CHECKED_SEEDS = Integer.getInteger("checked.seeds", 4);
  static final int SEARCHED_SEEDS = Integer.getInteger("searched.seeds", 6);
  private static final long FIRST_SEED = Long.getLong("first.seed", 1);

  /**
   * A scenario spends most of its time waiting for faults to pass, so several share a core. But
   * they share one JVM too, and too many queue to start their threads while the cores stand idle.
   */
  private static final int AT_ONCE =
      Integer.getInteger("at.once", Math.min(12, 3 * Runtime.getRuntime().availableProcessors()));

  /** A step that occurs this often is all but sure to be chosen. */
  private static final int OFTEN_NIGHTS = 500;

  private static final int ENOUGH_SEEDS = 50;

  private static final Duration HUNG = Duration.ofMinutes(3);

  Simulation.Rules rules = Simulation.Rules.BY_FIELDS;
  Simulation.Askers askers = Simulation.Askers.NONE;
  final Coverage coverage = new Coverage();
  private final Map<Long, String> failures = new ConcurrentSkipListMap<>();

  @RegisterExtension
  final QuietLogs logs =
      new QuietLogs(SEEDS > 1 && REVIEWED_SEEDS > 1 && RULED_SEEDS > 1 && HUB_SEEDS > 1);

  void playSeeds(
      int seeds,
      LongFunction<Protocol> protocols,
      LongPredicate reviewed,
      LongPredicate ruled,
      Hubs.Kind hubs,
      Path folder) {
    try (ExecutorService threads = Executors.newFixedThreadPool(Math.min(AT_ONCE, seeds))) {
      for (long i = 0; i < seeds; i++) {
        long seed = FIRST_SEED + i;
        threads.execute(
            () ->
                play(
                    protocols.apply(seed),
                    reviewed.test(seed),
                    ruled.test(seed),
                    hubs,
                    seed,
                    folder.resolve("seed-" + seed)));
      }
    }
    System.out.println(coverage);
    assertThat(failures).as("seeds that failed, as printed above").isEmpty();
  }

  void playAll(Protocol protocol, Path folder) {
    playSeeds(SEEDS, _ -> protocol, _ -> false, _ -> false, Hubs.Kind.NONE, folder);
    assertThat(coverage.spared(OFTEN_NIGHTS)).as("steps that no fault struck").isEmpty();
    if (SEEDS >= ENOUGH_SEEDS) {
      assertThat(coverage.faults()).containsExactlyInAnyOrder(Fault.values());
      assertThat(coverage.modes()).contains("changes only", "failed");
      assertThat(coverage.sawRoute(Steps.SNAPSHOT_ROUTE)).as("a snapshot was sent").isTrue();
    }
  }

  /** A failure is printed at once, with its faults and its nodes' log, and its folder is kept. */
  private void play(
      Protocol protocol, boolean reviewed, boolean ruled, Hubs.Kind hubs, long seed, Path folder) {
    try (SeedLog log = new SeedLog()) {
      try {
        coverage.checked(
            ThreadDump.onTimeout(
                HUNG,
                () ->
                    Simulation.play(
                        protocol,
                        reviewed,
                        askers,
                        ruled ? rules : Simulation.Rules.NONE,
                        hubs,
                        seed,
                        folder,
                        coverage)));
        Folders.wipe(folder);
      } catch (Throwable e) {
        failures.put(seed, e.toString().lines().findFirst().orElseThrow());
        String report = "Seed %d failed, in %s. Its nodes logged:%n%s".formatted(seed, folder, log);
        new AssertionError(report, e).printStackTrace();
      }
    }
  }
}
