package nearjoin.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.common.error.NearjoinException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutOffLeaderTest {
  @Test
  void aLeaderThatReachesOnlyTheOtherVotersHandsTheLeadOn(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withHubs(3, 3).up()) {
      cluster.write("a", "deed", 1);
      cluster.write("b", "deed", 1);
      cluster.completeRun("hub-0");
      String leader = cluster.leader();

      cluster.network.partition(List.of(leader), List.of("a", "b"));

      assertThat(cluster.completeRun(leader).facts().pairs()).isOne();
    }
  }

  /** Each is the third once, so that no fixed order of voters can pass. */
  @ParameterizedTest
  @ValueSource(strings = {"hub-0", "hub-1", "hub-2"})
  void twoVotersThatEachMissAnOfficeLeaveTheLeadToTheThird(String third, @TempDir Path folder)
      throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withHubs(3, 3).up()) {
      cluster.write("a", "deed", 1);
      cluster.write("b", "deed", 1);
      cluster.completeRun("hub-0");
      List<String> others =
          Stream.of("hub-0", "hub-1", "hub-2").filter(it -> !it.equals(third)).toList();
      TestCluster.await(
          "another leads",
          () -> {
            try {
              if (cluster.leader().equals(third)) {
                cluster.node(third).runLog().orElseThrow().handOverTo(others.getFirst());
              }
            } catch (NearjoinException _) {
              // The next look finds the new leader, or tries again.
            }
            return !cluster.leader().equals(third);
          });

      cluster.network.partition(List.of(others.getFirst()), List.of("a"));
      cluster.network.partition(List.of(others.getLast()), List.of("b"));

      assertThat(cluster.completeRun(third).facts().pairs()).isOne();
    }
  }
}
