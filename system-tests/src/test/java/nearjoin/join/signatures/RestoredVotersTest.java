package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import nearjoin.faults.Folders;
import nearjoin.join.OpenRuns;
import nearjoin.records.store.RecordStore;
import nearjoin.simulation.InMemoryIfRoomy;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The run log goes back to a run whose cut an office's store has dropped. */
class RestoredVotersTest {
  @TempDir(factory = InMemoryIfRoomy.class)
  Path folder;

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aQuietOfficeHoldsUpNoRun(boolean ownerLostItsWork) {
    try (SignatureRig rig = new SignatureRig(folder, List.of("a", "b", "c", "d"), 1, 1)) {
      rig.owners = List.of("a");
      Registry records = rig.registry;
      records.randomDay(200, 60);
      rig.runExactly();
      Optional<OpenRuns.Base> backup = rig.runs.base();

      records.randomDay(200, 60);
      if (ownerLostItsWork) {
        rig.restart("a", Folders::wipe);
      }
      rig.runExactly();
      for (int night = 0; night < 2; night++) {
        records.put("a", "night" + night, Registry.words("deed", 20));
        rig.runExactly();
      }
      RecordStore quiet = rig.stores.get("c");
      assertThat(quiet.retainFrom(quiet.position())).isTrue();

      rig.stopAttempt();
      rig.runs.rollBackTo(backup);
      rig.runExactly();
    }
  }
}
