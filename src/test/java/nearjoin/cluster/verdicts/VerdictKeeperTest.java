package nearjoin.cluster.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import nearjoin.cluster.resultstore.LoneVoter;
import nearjoin.cluster.verdicts.model.RunSubjects;
import nearjoin.cluster.verdicts.model.Standing;
import nearjoin.cluster.verdicts.store.VerdictFilesTest;
import nearjoin.common.disk.Disk;
import nearjoin.results.Deltas;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerdictKeeperTest {
  @Test
  void aFollowerOfTheLastReleaseAsksTheOfficesItself(@TempDir Path folder) throws Exception {
    LoneVoter voter = new LoneVoter(LoneVoter.founded(Deltas.offices()), Disk.REAL, folder);
    voter.publish(Deltas.adding(new Deltas(1).lonePairs(1), List.of()));
    voter.logPublication(voter.begin(), voter.latest().result().digest());
    voter.answerForOffices(Deltas.offices(), (byte) 7);
    RunSubjects run = voter.latest();
    int[] pair = run.result().clusters().get(1).records();
    StoredWords.addLapsed(voter.verdicts, 1, run.name(pair[0]), run.name(pair[1]));
    assertThat(VerdictFilesTest.reader(voter).on(pair)).isEqualTo(Standing.PENDING);
    voter.log.stepDown();

    try (VerdictKeeper _ = new VerdictKeeper(voter.verdicts, voter.results)) {
      TestCluster.await(
          "the tokens are compared",
          () -> VerdictFilesTest.reader(voter).on(pair).equals(Standing.NONE));
    }
  }
}
