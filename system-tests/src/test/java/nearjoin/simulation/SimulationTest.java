package nearjoin.simulation;

import java.nio.file.Path;
import nearjoin.config.Protocol;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class SimulationTest extends SeededSimulations {
  @Test
  void everyPromiseHoldsWhereverFaultsStrikeSignatures(
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    playAll(Protocol.SIGNATURES, folder);
  }
}
