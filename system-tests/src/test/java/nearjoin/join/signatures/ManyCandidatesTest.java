package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.results.ResultHeap;
import nearjoin.simulation.InMemoryIfRoomy;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Absences while thousands of records are in doubt. Only then do short records take further steps,
 * and offices confirm each other's digests. Office a owns the one cell, and f leads.
 */
class ManyCandidatesTest {
  private static final List<String> OFFICES = List.of("a", "b", "c", "d", "e", "f");

  /** More than makes a join large, at each office. */
  private static final int FAMILIES = 6000;

  /** One for the batches, one for each step, and then ids and tokens. */
  private static final int MOST_TURNS = 7;

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  private final Random random = new Random(1);
  private int serial;

  @ParameterizedTest
  @ValueSource(ints = {18, 70})
  void twoOfficesNeedNeverBeUpTogetherAndDelayNoOtherPair(
      int size, @TempDir(factory = InMemoryIfRoomy.class) Path folder) {
    try (SignatureRig rig = new SignatureRig(folder, OFFICES, 1, 1)) {
      // So many that the plan is not outgrown, since a new one would wait for a sample.
      for (int i = 0; i < FAMILIES / 2; i++) {
        OFFICES.forEach(office -> put(rig, office, words(size)));
      }
      rig.runExactly();
      for (int family = 0; family < FAMILIES; family++) {
        addFamily(rig, size, family);
      }

      rig.stop("d");
      long run = rig.begin(true);
      rig.requireSound(rig.awaitInterim(run, "d"));
      int turns = 1;
      for (; rig.runs.isOpen(); turns++) {
        assertThat(turns).isLessThan(MOST_TURNS);
        takeTurn(rig, turns % 2 == 1 ? "d" : "c", turns % 2 == 1 ? "c" : "d");
      }
      rig.awaitComplete(run);
    }
  }

  /** Its calls have yet to fail, so records that take turns would go on waiting for it. */
  @Test
  void aSilentOfficeDelaysNoPairOfTwoOthers(@TempDir(factory = InMemoryIfRoomy.class) Path folder) {
    try (SignatureRig rig = new SignatureRig(folder, OFFICES, 1, 1)) {
      rig.owners = List.of("a");
      List<List<String>> deeds = Stream.generate(() -> words(40)).limit(1000).toList();
      deeds.forEach(deed -> List.of("c", "d").forEach(office -> put(rig, office, deed)));
      rig.runExactly();
      rig.away.add("c");
      Semaphore hung = new Semaphore(0);
      rig.network.intercept(
          (_, to, _) -> {
            if (to.equals("c")) {
              hung.acquireUninterruptibly();
              hung.release();
            }
            return MemoryNetwork.Verdict.DELIVER;
          });
      deeds.forEach(deed -> put(rig, "b", deed));

      try {
        rig.requireSound(rig.awaitInterim(rig.begin(true), "c"));
      } finally {
        hung.release();
        rig.away.remove("c");
      }
    }
  }

  /** Long records fill the owner's room with their tokens, and short ones with their number. */
  @ParameterizedTest
  @CsvSource({"5, 12000", "400, 500"})
  void pairsThatWaitForAnAbsentOfficeLeaveRoomForOthers(
      int size, int count, @TempDir(factory = InMemoryIfRoomy.class) Path folder) {
    try (SignatureRig rig = new SignatureRig(folder, OFFICES, 1, 1)) {
      rig.owners = List.of("a");
      rig.heap = new ResultHeap(40 << 20);
      rig.restart("a", _ -> {});
      List<List<String>> deeds = Stream.generate(() -> words(size)).limit(count).toList();
      deeds.forEach(deed -> List.of("c", "d").forEach(office -> put(rig, office, deed)));
      rig.runExactly();

      rig.stop("d");
      deeds.forEach(deed -> put(rig, "b", deed));
      rig.awaitInterim(rig.begin(true), "d");
      List<String> late = words(size);
      List.of("b", "e").forEach(office -> put(rig, office, late));
      long run = rig.begin(true);
      rig.await(
          "an interim result that lacks no cell",
          () ->
              rig.runs.offered.getLast().interim().run() == run
                  && rig.runs.offered.getLast().interim().lackingCells().isEmpty());
      assertThat(rig.runs.offered.getLast().interim().lackingOffices()).contains("d");
      rig.requireSound(rig.runs.offered.getLast());

      rig.restart("a", _ -> {});
      takeTurn(rig, "d", "b");
      rig.start("b");
      rig.awaitComplete(run);
    }
  }

  private static void takeTurn(SignatureRig rig, String comes, String goes) {
    rig.stop(goes);
    rig.start(comes);
    rig.await(
        "all that " + comes + " can give",
        () ->
            !rig.runs.isOpen()
                || rig.runs.offered.getLast().interim().lackingOffices().equals(List.of(goes)));
    rig.requireSound(rig.runs.offered.getLast());
  }

  /** Most are pairs of c and d. Some have members at b and e too, and a few are clusters. */
  private void addFamily(SignatureRig rig, int size, int family) {
    List<String> original = words(size);
    List<String> homes = family % 8 == 0 ? List.of("c", "d", "b", "e") : List.of("c", "d");
    for (int copies = family % 1000 == 0 ? 15 : 1; copies > 0; copies--) {
      for (String office : homes) {
        List<String> copy = new ArrayList<>(original);
        for (int edits = random.nextInt(2 + size / 16); edits > 0; edits--) {
          copy.set(random.nextInt(size), word());
        }
        put(rig, office, copy);
      }
    }
  }

  private void put(SignatureRig rig, String office, List<String> words) {
    rig.registry.put(office, String.valueOf(serial++), words);
  }

  private List<String> words(int count) {
    return Stream.generate(this::word).limit(count).toList();
  }

  private String word() {
    return Registry.word("w", random.nextInt(5_000_000));
  }
}
