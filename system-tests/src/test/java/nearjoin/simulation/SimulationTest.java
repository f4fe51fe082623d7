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

class SimulationTest extends SeededSimulations {
  @Test
  void everyPromiseHoldsWhereverFaultsStrikeSignatures(
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    playAll(Protocol.SIGNATURES, folder);
  }
}
