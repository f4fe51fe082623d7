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
import nearjoin.join.signatures.slices.SliceRoutes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Takes {@code -Dseeds}, {@code -Dfirst.seed}, {@code -Dreviewed.seeds}, {@code -Druled.seeds},
 * {@code -Dhub.seeds}, {@code -Dsnapshots.every} and {@code -Dat.once}; see
 * docs/internals/testing.md.
 */
class SimulationTest {
  private static final int SEEDS = Integer.getInteger("seeds", 200);
  private static final int REVIEWED_SEEDS = Integer.getInteger("reviewed.seeds", 6);
  private static final int RULED_SEEDS = Integer.getInteger("ruled.seeds", 6);
  private static final int HUB_SEEDS = Integer.getInteger("hub.seeds", 12);
  private static final int CHECKED_SEEDS = Integer.getInteger("checked.seeds", 4);
  private static final int SEARCHED_SEEDS = Integer.getInteger("searched.seeds", 6);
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

  private Simulation.Rules rules = Simulation.Rules.BY_FIELDS;
  private Simulation.Askers askers = Simulation.Askers.NONE;
  private final Coverage coverage = new Coverage();
  private final Map<Long, String> failures = new ConcurrentSkipListMap<>();

  @RegisterExtension
  final QuietLogs logs =
      new QuietLogs(SEEDS > 1 && REVIEWED_SEEDS > 1 && RULED_SEEDS > 1 && HUB_SEEDS > 1);

  @Test
  void everyPromiseHoldsWhereverFaultsStrikeSignatures(
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    playAll(Protocol.SIGNATURES, folder);
  }

  @Test
  void everyPromiseHoldsWhereverFaultsStrikePostings(
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    playAll(Protocol.POSTINGS, folder);
  }

  /** Every fourth seed takes the posting protocol. */
  @Test
  void verdictsAndErasuresHoldWhereverFaultsStrike(
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    playSeeds(
        REVIEWED_SEEDS,
        seed -> seed % 4 == 0 ? Protocol.POSTINGS : Protocol.SIGNATURES,
        _ -> true,
        _ -> false,
        Hubs.Kind.NONE,
        folder);
    if (REVIEWED_SEEDS > 1) {
      assertThat(coverage.timesChecked("verdicts")).isPositive();
      assertThat(coverage.timesChecked("erasures")).isPositive();
    }
  }

  /** Every other seed has verdicts and erasures too. */
  @Test
  void everyPromiseHoldsUnderEachRule(
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    playSeeds(
        RULED_SEEDS,
        _ -> Protocol.SIGNATURES,
        seed -> seed % 2 == 0,
        _ -> true,
        Hubs.Kind.NONE,
        folder);
    if (RULED_SEEDS > 1) {
      assertThat(coverage.timesChecked("verdicts")).isPositive();
    }
  }

  @Test
  void everyPromiseHoldsAsHubsComeAndGo(
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    playWith(Hubs.Kind.WHOLE_CELLS, folder);
  }

  @Test
  void everyPromiseHoldsAsTheHubsOfSlicesComeAndGo(
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    playWith(Hubs.Kind.SLICES, folder);

    assertThat(coverage.sawRoute(SliceRoutes.JOIN.id())).as("slices were joined").isTrue();
  }

  /** Three seeds in four have verdicts and erasures too, and every fifth has rules. */
  private void playWith(Hubs.Kind hubs, Path folder) {
    playSeeds(
        HUB_SEEDS,
        _ -> Protocol.SIGNATURES,
        seed -> seed % 4 != 0,
        seed -> seed % 5 == 0,
        hubs,
        folder);

    if (HUB_SEEDS > 1) {
      assertThat(coverage.timesChecked("erasures")).isPositive();
    }
  }

  /** Each night one office's map changes, and now and then the placeholders. */
  @Test
  void everyPromiseHoldsAsMapsChange(
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    rules = Simulation.Rules.BY_ROLES;
    playSeeds(RULED_SEEDS, _ -> Protocol.SIGNATURES, _ -> false, _ -> true, Hubs.Kind.NONE, folder);
  }

  /** Every other seed has erasures, and every third has rules, unless all have maps. */
  @ParameterizedTest
  @CsvSource({"NONE,BY_FIELDS", "NONE,BY_ROLES", "WHOLE_CELLS,BY_FIELDS", "SLICES,BY_FIELDS"})
  void checksAreExactWhereverFaultsStrike(
      Hubs.Kind hubs,
      Simulation.Rules kind,
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    askers = Simulation.Askers.CLERKS;
    rules = kind;
    boolean maps = kind == Simulation.Rules.BY_ROLES;
    playSeeds(
        CHECKED_SEEDS,
        _ -> Protocol.SIGNATURES,
        seed -> !maps && seed % 2 == 0,
        seed -> maps || seed % 3 == 0,
        hubs,
        folder);
    assertThat(coverage.timesChecked("whole checks")).isPositive();
  }

  /** Every other seed has erasures, and every third has rules. */
  @Test
  void searchesAreExactWhereverFaultsStrike(
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    askers = Simulation.Askers.SEARCHER;
    playSeeds(
        SEARCHED_SEEDS,
        _ -> Protocol.SIGNATURES,
        seed -> seed % 2 == 0,
        seed -> seed % 3 == 0,
        Hubs.Kind.NONE,
        folder);
  }

  private void playSeeds(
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

  private void playAll(Protocol protocol, Path folder) {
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
