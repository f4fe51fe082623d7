package nearjoin.join.signatures.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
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

  @Test
  void soCanPairsWhoseIdsAreLargerThanTheHeap(@TempDir Path folder) throws Exception {
    SmallHeap.run(100, getClass(), "publishLongIds", folder);
  }

  static void publish(Path folder) throws InterruptedException {
    requirePublished(folder, PAIRS, FirstRunBenchmark::uuid);
  }

  static void publishLongIds(Path folder) throws InterruptedException {
    requirePublished(folder, 220_000, FewOfficesHeapTest::longId);
  }

  private static String longId(long seed) {
    byte[] bytes = new byte[120];
    new SplittableRandom(seed).nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private static void requirePublished(Path folder, int pairs, LongFunction<String> idOf)
      throws InterruptedException {
    ResultHeap.OF_THIS_NODE.require(ResultHeap.bytesForScratch(pairs), "The pairs");
    LoneVoter voter = new LoneVoter(LoneVoter.upgraded(OFFICES), Disk.REAL, folder);

    Result result = voter.publish(FirstRunBenchmark.delta(folder, OFFICES, pairs, 1, idOf));

    assertThat(result.summary().pairs()).isEqualTo(pairs);
  }
}
