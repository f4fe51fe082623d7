package nearjoin.join.signatures.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import nearjoin.cluster.resultstore.LoneVoter;
import nearjoin.common.SmallHeap;
import nearjoin.common.disk.Disk;
import nearjoin.results.ResultHeap;
import nearjoin.results.query.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each of two offices has half of the records that a run names. */
class FewOfficesHeapTest {
  private static final List<String> OFFICES = List.of("a", "b");
  private static final int PAIRS = 1_400_000;

  @Test
  void pairsThatAreAdmittedCanBePublished(@TempDir Path folder) throws Exception {
    SmallHeap.run(100, getClass(), "publish", folder);
  }

  static void publish(Path folder) throws InterruptedException {
    ResultHeap.OF_THIS_NODE.require(ResultHeap.bytesForScratch(PAIRS), "The pairs");
    LoneVoter voter = new LoneVoter(LoneVoter.upgraded(OFFICES), Disk.REAL, folder);

    Result result = voter.publish(FirstRunBenchmark.delta(folder, OFFICES, PAIRS, 1));

    assertThat(result.summary().pairs()).isEqualTo(PAIRS);
  }
}
