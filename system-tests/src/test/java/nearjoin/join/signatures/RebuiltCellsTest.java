package nearjoin.join.signatures;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import nearjoin.faults.Folders;
import nearjoin.simulation.InMemoryIfRoomy;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A rebuilt cell sees only those parts of an old cluster that new records touch. Here clusters are
 * long chains, so that the parts overlap the published blocks in every way. Takes {@code
 * -Dschedules}.
 */
class RebuiltCellsTest {
  private static final List<String> OFFICES = List.of("a", "b", "c", "d", "e");
  private static final List<String> OWNERS = List.of("a", "b");
  private static final int IDS = 120;
  private static final int WORDS = 40;
  private static final List<String> CHAIN = Registry.words("link", WORDS + 30);

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("schedules", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void overlappingRunsWithAnAbsentOfficeAreExact(
      long seed, @TempDir(factory = InMemoryIfRoomy.class) Path folder) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    try (SignatureRig rig = new SignatureRig(folder, OFFICES, random.nextInt(1, 3), seed)) {
      rig.owners = OWNERS;
      write(rig, 400, random);
      rig.runExactly();
      for (int round = 0; round < 3; round++) {
        String absent = random.nextBoolean() ? "c" : "d";
        rig.stop(absent);
        OWNERS.stream()
            .filter(_ -> random.nextInt(4) > 0)
            .forEach(owner -> rig.restart(owner, RebuiltCellsTest::deleteCells));
        for (int overlapping = random.nextInt(1, 3); overlapping > 0; overlapping--) {
          write(rig, random.nextInt(1, 30), random);
          rig.awaitInterim(rig.begin(true), absent);
        }
        rig.start(absent);
        write(rig, random.nextInt(30), random);
        rig.runExactly();
        write(rig, random.nextInt(1, 60), random);
        rig.runExactly();
      }
      rig.runs.published.forEach(rig::requireExact);
      rig.runs.offered.forEach(rig::requireSound);
    }
  }

  /** New records, corrections and deletions. Two records match if they begin near each other. */
  private static void write(SignatureRig rig, int writes, Random random) {
    for (int i = 0; i < writes; i++) {
      String office = OFFICES.get(random.nextInt(OFFICES.size()));
      String id = String.valueOf(random.nextInt(IDS));
      if (random.nextInt(5) == 0) {
        rig.registry.delete(office, id);
      } else {
        int first = random.nextInt(CHAIN.size() - WORDS);
        List<String> words = new ArrayList<>(CHAIN.subList(first, first + WORDS));
        words.add(Registry.word("own", random.nextInt(1000)));
        rig.registry.put(office, id, words);
      }
    }
  }

  private static void deleteCells(Path work) {
    Arrays.stream(work.toFile().listFiles((_, name) -> name.startsWith("cell-")))
        .forEach(cell -> Folders.wipe(cell.toPath()));
  }
}
