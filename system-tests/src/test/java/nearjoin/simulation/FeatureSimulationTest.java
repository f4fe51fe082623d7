package nearjoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import nearjoin.config.Protocol;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeatureSimulationTest extends SeededSimulations {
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
}
