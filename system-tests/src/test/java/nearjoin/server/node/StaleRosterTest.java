package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Member;
import nearjoin.common.concurrent.Parallel;
import nearjoin.net.transport.Address;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.server.node.context.NodeCalls;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Offices whose copy of the roster no longer leads to the cluster as it is. */
@SideBySide
class StaleRosterTest {
  @TempDir Path folder;

  @Test
  void anOfficeThatWasAwayWhileAllVotersWereReplacedFindsTheNewOnes() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).up()) {
      cluster.stop("c");
      new Operator(cluster, folder.resolve("voters.zip")).handOverOnTrust("a", "b");
      cluster.control("b").retire("a");
      cluster.stop("a");
      cluster.start("c");

      await("c knows", () -> cluster.node("c").peering().roster().get().hasVoter("b"));
      cluster.completeRun("c");
    }
  }

  @Test
  void everyMemberHearsThatAnOfficeHasMoved() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).up()) {
      cluster.completeRun("a");

      cluster.control("a").putMember(new Member("c", "localhost:2", "", false, true));

      assertThat(cluster.parts("b").peers().address("c")).contains(new Address("localhost", 2));
    }
  }

  @Test
  void anEditOfTheFoundingFileDoesNotOutrankALaterMove() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).up()) {
      cluster.control("a").putMember(new Member("a", "localhost:2", "", true, true));
      cluster.control("a").putMember(new Member("a", "localhost:3", "", true, true));
      cluster.editFoundingFile("a", new Address("localhost", 2));
      cluster.stop("d");

      cluster.start("d");

      assertThat(cluster.parts("d").peers().address("a")).contains(new Address("localhost", 3));
    }
  }

  @Test
  void aFailedCallMakesAnOfficeLookForAMoveThatItMissed() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).up()) {
      cluster.completeRun("a");
      cluster.stop("c");
      cluster.network.intercept(
          (_, _, route) ->
              route.equals(OfficeCalls.ROSTER.route())
                  ? MemoryNetwork.Verdict.LOSE_REQUEST
                  : MemoryNetwork.Verdict.DELIVER);
      cluster.control("a").putMember(new Member("c", "localhost:2", "", false, true));

      await(
          "b has the new address",
          () -> {
            Parallel.askEach(
                List.of("c"),
                c ->
                    NodeCalls.HEALTH.ask(
                        cluster.node("b").peering().members(),
                        c,
                        Call.Nothing.NOTHING,
                        TestCluster.TIMING.patience()));
            return cluster
                .parts("b")
                .peers()
                .address("c")
                .equals(Optional.of(new Address("localhost", 2)));
          });
    }
  }

  @Test
  void anOfficeFollowsARunLogThatHasBegunAgainBelowItsRoster() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      cluster.control("a").revoke("1", "2", "3", "4", "5");
      cluster.stop("a");
      cluster.wipe("a");
      cluster.up();

      await("b is told", () -> persistently(() -> cluster.control("a").revoke("abc")).isEmpty());

      assertThat(cluster.parts("b").peers().isRevoked("abc")).isTrue();
    }
  }
}
