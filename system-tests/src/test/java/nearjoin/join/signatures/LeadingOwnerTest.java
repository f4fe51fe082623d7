package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeadingOwnerTest {
  @Test
  void anErasureAfterItsRestartResendsNoOtherOfficesSignatures(@TempDir Path folder)
      throws Exception {
    try (SignatureRig rig = new SignatureRig(folder, List.of("a", "b", "c"), 1, 1)) {
      rig.owners = List.of(rig.leader());
      rig.registry.randomDay(100, 100);
      rig.runExactly();
      rig.restart(rig.leader(), _ -> {});
      for (String node : rig.stores.keySet()) {
        rig.forget(node, "a");
      }

      assertThat(rig.committedCell(rig.leader())).isPresent();
      assertThat(rig.runExactly().notes()).doesNotContainKey("signatures_resent");
    }
  }
}
