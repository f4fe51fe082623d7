package nearjoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import nearjoin.faults.Folders;
import nearjoin.history.History;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Takes {@code -Doverlaps}, {@code -Druled.overlaps}, {@code -Derasing.overlaps}, {@code
 * -Dwitnessed.overlaps}, {@code -Dhub.overlaps}, {@code -Ddrifting.overlaps}, {@code -Dfirst.seed}
 * and {@code -Dat.once}; see docs/internals/testing.md.
 */
class OverlapSimulationTest {
  private static final int SEEDS = Integer.getInteger("overlaps", 12);
  private static final int RULED_SEEDS = Integer.getInteger("ruled.overlaps", 4);
  private static final int ERASING_SEEDS = Integer.getInteger("erasing.overlaps", 2);
  private static final int WITNESSED_SEEDS = Integer.getInteger("witnessed.overlaps", 6);
  private static final int DRIFTING_SEEDS = Integer.getInteger("drifting.overlaps", 4);
  private static final int HUB_SEEDS = Integer.getInteger("hub.overlaps", 4);
  private static final int CHECKED_SEEDS = Integer.getInteger("checked.seeds", 4);
  private static final long FIRST_SEED = Long.getLong("first.seed", 1);
  private static final int AT_ONCE =
      Integer.getInteger("at.once", Math.min(12, 2 * Runtime.getRuntime().availableProcessors()));
  private static final Duration HUNG = Duration.ofMinutes(3);

  private final Map<Long, String> failures = new ConcurrentSkipListMap<>();
  private boolean checked;
  private final AtomicInteger interims = new AtomicInteger();
  private final AtomicLong amendedRuns = new AtomicLong();

  @RegisterExtension
  final QuietLogs logs = new QuietLogs(SEEDS + RULED_SEEDS + ERASING_SEEDS + WITNESSED_SEEDS > 1);

  @Test
  void everyPromiseHoldsWhileOfficesComeAndGo(
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    try (ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE)) {
      for (long i = 0; i < SEEDS + RULED_SEEDS + ERASING_SEEDS; i++) {
        long seed = FIRST_SEED + i;
        boolean erasing = i >= SEEDS + RULED_SEEDS;
        boolean ruled = erasing ? seed % 2 == 0 : i >= SEEDS;
        threads.execute(
            () -> play(seed, ruled, erasing, false, false, folder.resolve("seed-" + seed)));
      }
      for (long i = 0; i < WITNESSED_SEEDS; i++) {
        long seed = FIRST_SEED + SEEDS + RULED_SEEDS + ERASING_SEEDS + i;
        threads.execute(
            () -> play(seed, false, false, true, false, folder.resolve("seed-" + seed)));
      }
    }
    assertThat(failures).as("seeds that failed, as printed above").isEmpty();
    assertThat(interims.get()).as("interim results checked").isGreaterThanOrEqualTo(SEEDS);
  }

  @Test
  void soWhileTheWordingDrifts(
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    try (ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE)) {
      for (long i = 0; i < DRIFTING_SEEDS; i++) {
        long seed = FIRST_SEED + i;
        Path own = folder.resolve("seed-" + seed);
        threads.execute(() -> play(seed, seed % 4 == 0, seed % 3 == 0, false, true, own));
      }
    }

    assertThat(failures).as("seeds that failed, as printed above").isEmpty();
    assertThat(amendedRuns.get())
        .as("complete runs that moved words")
        .isGreaterThanOrEqualTo(DRIFTING_SEEDS / 4);
  }

  /** Every other seed has erasures and drifting words, and every third has rules. */
  @Test
  void soWhileAHubIsLostEachNight(
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    try (ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE)) {
      for (long seed : LongStream.range(FIRST_SEED, FIRST_SEED + HUB_SEEDS).toArray()) {
        Path own = folder.resolve("seed-" + seed);
        boolean even = seed % 2 == 0;
        threads.execute(() -> play(seed, seed % 3 == 0, even, false, even, true, own));
      }
    }
    assertThat(failures).as("seeds that failed, as printed above").isEmpty();
  }

  /** Words drift. Every other seed loses hubs, and a third each have erasures and rules. */
  @Test
  void checksAreExactMeanwhile(
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    checked = true;
    try (ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE)) {
      for (long seed : LongStream.range(FIRST_SEED, FIRST_SEED + CHECKED_SEEDS).toArray()) {
        Path own = folder.resolve("seed-" + seed);
        threads.execute(
            () -> play(seed, seed % 3 == 0, seed % 3 == 1, false, true, seed % 2 == 0, own));
      }
    }
    assertThat(failures).as("seeds that failed, as printed above").isEmpty();
  }

  private void play(
      long seed, boolean ruled, boolean erasing, boolean witnessed, boolean drifting, Path folder) {
    play(seed, ruled, erasing, witnessed, drifting, false, folder);
  }

  private void play(
      long seed,
      boolean ruled,
      boolean erasing,
      boolean witnessed,
      boolean drifting,
      boolean withHubs,
      Path folder) {
    List<String> diary = new CopyOnWriteArrayList<>();
    try (SeedLog log = new SeedLog()) {
      try (OverlapScenario scenario = new OverlapScenario(seed, folder, diary::add)) {
        if (erasing) {
          scenario.addErasures(seed);
        }
        if (withHubs) {
          scenario.addHubs(seed);
        }
        if (checked) {
          scenario.addClerks(seed);
        }
        if (witnessed) {
          scenario.useWitnesses();
        }
        if (drifting) {
          scenario.addDrift();
        }
        History history =
            ThreadDump.onTimeout(
                HUNG, () -> scenario.play(Optional.of(new Random(seed)).filter(_ -> ruled)));
        amendedRuns.addAndGet(scenario.amendedRuns());
        interims.addAndGet(witnessed ? 0 : history.interims().size());
        System.out.printf(
            "Seed %d: %s; %d absences, %d restarts and %d amended runs%n",
            seed,
            history,
            count(diary, " leaves "),
            count(diary, " restarts"),
            scenario.amendedRuns());
      } catch (Throwable e) {
        failures.put(seed, e.toString().strip().lines().findFirst().orElseThrow());
        String report =
            "Seed %d failed, in %s:%n%s%nIts nodes logged:%n%s"
                .formatted(seed, folder, String.join("\n", diary), log);
        new AssertionError(report, e).printStackTrace();
        return;
      }
    }
    Folders.wipe(folder);
  }

  private static long count(List<String> diary, String event) {
    return diary.stream().filter(line -> line.contains(event)).count();
  }
}
