package nearjoin.verdicts.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.cluster.resultstore.LoneVoter;
import nearjoin.common.disk.Disk;
import nearjoin.results.Deltas;
import nearjoin.verdicts.store.VerdictFilesTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SearchUnderLockTest {
  @Test
  void theSearchForDistinctClustersNeedsNoOtherThread(@TempDir Path folder) throws Exception {
    LoneVoter voter = new LoneVoter(LoneVoter.founded(Deltas.offices()), Disk.REAL, folder);
    voter.publish(Deltas.adding(new Deltas(1).lonePairs(400), List.of()));
    VerdictFilesTest.judge(voter, 300);
    VerdictFilesTest.flush(voter);
    Set<Thread> threads = ConcurrentHashMap.newKeySet();

    for (int search = 0; search < 100; search++) {
      var _ = voter.verdicts.view().withEventAfter(0, _ -> threads.add(Thread.currentThread()));
    }

    assertThat(threads).containsExactly(Thread.currentThread());
  }
}
