package nearjoin.join.signatures.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import nearjoin.common.SmallHeap;
import nearjoin.join.signatures.plan.LengthRule;
import nearjoin.join.signatures.runtime.LoneNode;
import nearjoin.join.signatures.runtime.ManifestFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManifestSummaryTest {
  @Test
  void aManifestMayBeLargerThanTheHeap(@TempDir Path folder) throws Exception {
    CellState.filesIn(cellIn(folder))
        .commit(
            out -> {
              out.number(1).number(0);
              for (int step = 0; step < LengthRule.STEPS; step++) {
                out.bytes(new byte[100_000]).number(0).number(0);
              }
              out.flag(false).raw(new byte[40 << 20]);
            },
            Stream.empty());

    SmallHeap.run(32, getClass(), "summarise", folder);
  }

  static void summarise(Path folder) {
    assertThat(ManifestSummary.in(cellIn(folder), null).orElseThrow().catalog()).isEmpty();
  }

  private static ManifestFolder cellIn(Path folder) {
    return new ManifestFolder(LoneNode.in(folder), folder);
  }
}
