package nearjoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import nearjoin.config.Protocol;
import nearjoin.join.signatures.slices.SliceRoutes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class HubSimulationTest extends SeededSimulations {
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
}
