package nearjoin.simulation;

import java.nio.file.Path;
import nearjoin.config.Protocol;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class PostingSimulationTest extends SeededSimulations {
  @Test
  void everyPromiseHoldsWhereverFaultsStrikePostings(
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    playAll(Protocol.POSTINGS, folder);
  }
}
