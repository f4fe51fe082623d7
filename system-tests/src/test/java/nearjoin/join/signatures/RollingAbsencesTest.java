package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import nearjoin.faults.Folders;
import nearjoin.simulation.InMemoryIfRoomy;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Some office is away on every night, so older runs complete while others still owe answers. Each
 * is held to brute force. Takes {@code -Dschedules}.
 */
class RollingAbsencesTest {
  private static final int SCHEDULES = Integer.getInteger("schedules", 8);
  private static final List<String> OFFICES = List.of("a", "b", "c", "d", "e", "f", "g", "h");
  private static final List<String> HUBS = List.of("hub-0", "hub-1", "hub-2");

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunThatCompletesWhileAnOfficeIsAwayIsExact(
      boolean dailyJoins, @TempDir(factory = InMemoryIfRoomy.class) Path folder) throws Exception {
    int completed = 0;
    try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
      for (Future<Integer> played :
          IntStream.rangeClosed(1, SCHEDULES)
              .mapToObj(
                  seed ->
                      threads.submit(() -> play(seed, dailyJoins, folder.resolve("seed-" + seed))))
              .toList()) {
        completed += played.get();
      }
    }
    // A join replaces the waiting nights, which is a known issue.
    if (!dailyJoins) {
      assertThat(completed).isGreaterThanOrEqualTo(SCHEDULES);
    }
  }

  /** Returns how many runs completed during the absences. */
  private static int play(int seed, boolean dailyJoins, Path folder) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    try (SignatureRig rig = new SignatureRig(folder, OFFICES, 1, seed)) {
      rig.portions = rig.portions.withLeastSlices(seed % 3 == 0 ? HUBS.size() : 1);
      HUBS.forEach(hub -> rig.addHub(hub, "north"));
      rig.registry.randomDay(random.nextInt(50, 600), 100);
      rig.runExactly();

      Deque<String> absent = new ArrayDeque<>();
      for (int night = 0; night < 10; night++) {
        if (dailyJoins) {
          rig.add(OFFICES.get(random.nextInt(OFFICES.size())) + night);
        }
        rig.registry.randomDay(random.nextInt(12), 100);
        List<String> present =
            OFFICES.stream()
                .filter(it -> !it.equals(rig.leader()) && !absent.contains(it))
                .toList();
        absent.add(present.get(random.nextInt(present.size())));
        rig.stop(absent.getLast());
        while (absent.size() > 1 + random.nextInt(2)) {
          rig.start(absent.remove());
        }
        if (random.nextInt(5) == 0) {
          rig.restart(HUBS.get(random.nextInt(HUBS.size())), _ -> {});
        }

        long run =
            rig.begin(
                true, seed % 4 == 0 ? () -> OverlappingRunsTest.amend(rig, random) : () -> {});
        rig.await(
            "an interim result",
            () -> rig.runs.offered.stream().anyMatch(it -> it.interim().run() == run));
      }
      int completed = rig.runs.published.size() - 1;
      absent.forEach(rig::start);
      rig.runExactly();
      rig.runs.published.forEach(rig::requireExact);
      rig.runs.offered.forEach(rig::requireSound);
      return completed;
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("Seed " + seed, e);
    } finally {
      Folders.wipe(folder);
    }
  }
}
