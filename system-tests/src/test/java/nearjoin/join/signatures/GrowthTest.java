package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.simulation.InMemoryIfRoomy;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** When growing records get a new plan. Every run is held to brute force. */
class GrowthTest {
  private static final List<String> OFFICES = List.of("a", "b");

  @TempDir(factory = InMemoryIfRoomy.class)
  Path folder;

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  private SignatureRig rig;
  private int records;

  @BeforeEach
  void start() {
    rig = new SignatureRig(folder, OFFICES, 1, 1);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void steadyGrowthResendsNothing() {
    runWith(4000);
    for (int size : List.of(7000, 12_000, 17_000, 21_000)) {
      assertThat(runWith(size)).containsEntry("mode", "changes only");
    }
  }

  @Test
  void aLoadThatBringsMostOfTheRecordsGetsANewPlan() {
    runWith(4000);
    assertThat(runWith(17_000).get("mode")).startsWith("all resent: the plan was renewed");
  }

  @Test
  void theRenewalOfAPlanFromFewRecordsIsAnnounced() {
    assertThat(runWith(400)).doesNotContainKey("advice");
    assertThat(runWith(1500).get("advice")).startsWith("At 1,600 records the plan will be renewed");
    assertThat(runWith(1700).get("mode")).startsWith("all resent");
  }

  @Test
  void aNamedSizeIsPlannedForOnceThereAreRecordsToLearnFrom() {
    rig.runs.planFor(1_000_000);
    runWith(100);
    assertThat(plannedRecords()).isEqualTo(100);
    assertThat(runWith(110)).containsEntry("mode", "changes only");

    runWith(5000);
    assertThat(plannedRecords()).isEqualTo(1_000_000);
    assertThat(runWith(21_000)).containsEntry("mode", "changes only");
  }

  private long plannedRecords() {
    return Plan.decode(rig.runs.kept("plan").orElseThrow()).records();
  }

  /** Office b has one record in a hundred, and each is a copy. */
  private Map<String, String> runWith(int size) {
    for (; records < size; records++) {
      int copy = records % 100 == 99 ? 1 : 0;
      rig.registry.put(
          OFFICES.get(copy), "r" + records, Registry.words(Registry.word("w", records - copy), 3));
    }
    return rig.runExactly().notes();
  }
}
