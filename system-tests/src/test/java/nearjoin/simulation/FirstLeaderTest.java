package nearjoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.cluster.log.ratis.RaftRoutes;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FirstLeaderTest {
  private static final int STATUS_ROUTE = 5;

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  /** Its entry 0 then differs from the others', and a heartbeat must not commit it. */
  @Test
  void aFirstLeaderThatIsCutOffBeforeItCommitsAnythingCatchesUp() throws Exception {
    try (Rig rig = new Rig(1)) {
      CompletableFuture<String> first = new CompletableFuture<>();
      rig.cluster.watch(
          (step, actor, _) -> {
            if (Steps.isFromLeader(step)) {
              first.complete(actor);
              rig.cluster.network().partition(List.of(first.join()), Rig.OFFICES);
            }
          });
      startAndElectOnceAllMayVote(rig);
      String deposed = first.get();
      String other = Rig.VOTERS.stream().filter(v -> !v.equals(deposed)).findFirst().orElseThrow();
      rig.clients.insist("found the cluster", () -> rig.cluster.service().readLatest(other));
      // Long enough for the new leader's calls to fail, and for it to fall back to heartbeats.
      Thread.sleep(1_000);

      rig.cluster.watch((_, _, _) -> {});
      rig.cluster.network().heal();
      rig.clients.finish();
      assertThat(rig.violations()).isEmpty();
    }
  }

  /** A voter that has yet to hear the first leader would rightly wait for it for ever. */
  private static void startAndElectOnceAllMayVote(Rig rig) throws Exception {
    Map<String, Integer> rounds = new ConcurrentHashMap<>();
    rig.cluster
        .network()
        .intercept(
            (caller, callee, route) -> {
              if (route.id() == STATUS_ROUTE && callee.equals(caller)) {
                rounds.merge(caller, 1, Integer::sum);
              }
              return RaftRoutes.asksForVote(route) ? Verdict.LOSE_REQUEST : Verdict.DELIVER;
            });
    rig.cluster.startAll();
    for (String voter : Rig.VOTERS) {
      // It says the same before its first try, which takes two rounds at most.
      TestCluster.await(
          voter + " may vote",
          () ->
              rounds.getOrDefault(voter, 0) > 2
                  && rig.cluster.problemOf(voter).equals(Optional.of("It waits for a leader.")));
    }
    rig.cluster.network().intercept((_, _, _) -> Verdict.DELIVER);
  }
}
