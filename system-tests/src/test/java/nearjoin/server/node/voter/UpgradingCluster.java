package nearjoin.server.node.voter;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;
import nearjoin.config.Protocol;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.net.transport.Route;
import nearjoin.server.node.Operator;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.NodeCalls;

/** A cluster that stays at version 4, since its hub never checks in. Its voters are a, b and c. */
final class UpgradingCluster {

  static final List<String> VOTERS = List.of("a", "b", "c");
  private static final String HUB = "hub-0";

  private UpgradingCluster() {}

  static TestCluster up(Path folder, int offices) throws Exception {
    TestCluster cluster =
        new TestCluster(folder, offices, 3)
            .under(Protocol.SIGNATURES)
            .withHubs(1, 0)
            .fromVersionOne();
    lose(cluster, (_, _) -> false);
    IntStream.range(0, offices).forEach(at -> cluster.start(Character.toString('a' + at)));
    cluster.start(HUB);
    new Operator(cluster, folder).awaitReady(VOTERS);
    RunLog log = cluster.node("a").runLog().orElseThrow();
    persistently(
        () -> {
          log.submit(new Entry.NoteRelease(HUB, new Release("0.6.0", Release.FOURTH_VERSION)));
          return HUB;
        });
    await(
        "the version is 4",
        () -> log.read(LogState::roster).clusterVersion() == Release.FOURTH_VERSION);
    return cluster;
  }

  /** The test takes the callee and the route. */
  static void lose(TestCluster cluster, BiPredicate<String, Route> isLost) {
    cluster.network.intercept(
        (caller, callee, route) ->
            isLost.test(callee, route)
                    || (caller.equals(HUB) && route.equals(NodeCalls.CHECK_IN.route()))
                ? Verdict.LOSE_REQUEST
                : Verdict.DELIVER);
  }

  static void restart(TestCluster cluster) throws Exception {
    Set<String> members = cluster.node("a").peering().roster().get().members().keySet();
    cluster.close();
    members.forEach(cluster::start);
    await("the voters are ready", () -> VOTERS.stream().allMatch(it -> cluster.node(it).isReady()));
  }
}
