package nearjoin.records.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.faults.Folders;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreCrashTest {
  private static final int SEEDS = Integer.getInteger("store.seeds", 100);
  private static final Logger STORE_LOG = Logger.getLogger("nearjoin.records.store");
  @TempDir Path root;

  @BeforeAll
  static void silenceRepairWarnings() {
    STORE_LOG.setLevel(Level.OFF);
  }

  @AfterAll
  static void restoreWarnings() {
    STORE_LOG.setLevel(null);
  }

  @Test
  void noAcknowledgedWriteIsLostAndEverySnapshotMatchesTheModel() {
    IntStream.range(0, SEEDS).parallel().forEach(this::simulate);
  }

  private void simulate(int seed) {
    Path folder = root.resolve("seed-" + seed);
    assertThatCode(new StoreSimulation(seed, folder, disk -> {})::run)
        .as("seed %d", seed)
        .doesNotThrowAnyException();
    Folders.wipe(folder);
  }

  @Test
  void theSimulationCatchesADiskThatIgnoresSyncs() {
    assertThat(IntStream.range(0, 10).mapToObj(this::failureWithoutSyncs))
        .anyMatch(failure -> failure instanceof AssertionError);
  }

  private Throwable failureWithoutSyncs(int seed) {
    Path folder = root.resolve("seed-" + seed);
    return catchThrowable(new StoreSimulation(seed, folder, FaultyDisk::ignoreSyncs)::run);
  }
}
