package nearjoin.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import nearjoin.cluster.coordinator.Progress;
import nearjoin.faults.Folders;
import nearjoin.faults.NodeDisks;
import nearjoin.history.Checker;
import nearjoin.history.Clients;
import nearjoin.history.Edit;
import nearjoin.history.History;
import nearjoin.history.OverlapClients;
import nearjoin.history.Reviewers;
import nearjoin.history.RunFacts;
import nearjoin.history.Script;
import nearjoin.history.Violation;
import nearjoin.server.node.TestCluster;

/** A simulated cluster with its recording clients, for stories that choose their own faults. */
final class Rig implements AutoCloseable {
  static final List<String> VOTERS = List.of("ash", "birch", "cedar");
  static final String PLAIN_OFFICE = "dale";
  static final List<String> OFFICES = List.of("ash", "birch", "cedar", PLAIN_OFFICE, "elm");

  private static final Duration HELD_UP_FOR = Duration.ofSeconds(2);

  private final Path folder = Files.createTempDirectory("nearjoin-rig");
  final History history = new History(OFFICES);
  private final Script script;
  final SimulatedCluster cluster;
  final Clients clients;

  Rig(long seed) throws IOException {
    script = new Script(seed);
    cluster = new SimulatedCluster(folder.resolve("nodes"), OFFICES, VOTERS.size(), seed);
    clients = new Clients(cluster.service(), history, Simulation.PACE);
  }

  /** A day of edits and its run, which may take as long as it needs. */
  RunFacts night(int edits, int clusterMembers) {
    return clients.night(day(edits, clusterMembers), Simulation.PACE.patience());
  }

  Map<String, List<Edit>> day(int edits, int clusterMembers) {
    return script.day(OFFICES, edits, clusterMembers);
  }

  Reviewers reviewers() {
    NodeDisks disks = new NodeDisks(cluster, _ -> false, history);
    return new Reviewers(clients, history, cluster.review(), disks, 1);
  }

  void writeDay(int edits, int clusterMembers) {
    clients.write(day(edits, clusterMembers), Duration.ZERO).join();
  }

  /** The deadline comes only after the run has waited for the office, however slow the machine. */
  RunFacts runHeldUpBy(String office) throws Exception {
    Duration deadline = Simulation.PACE.patience();
    CompletableFuture<RunFacts> run =
        CompletableFuture.supplyAsync(() -> clients.night(Map.of(), deadline));
    TestCluster.await("the run waits for " + office, () -> run.isDone() || isAwaited(office));
    Thread.sleep(HELD_UP_FOR);
    cluster.advanceClocks(deadline);
    return run.get();
  }

  private boolean isAwaited(String office) throws InterruptedException {
    Progress progress = cluster.direct().askNextVoter(node -> node.control().status()).progress();
    return progress != null
        && progress.awaited().stream().anyMatch(it -> it.office().equals(office));
  }

  /** Returns what puts this copy back, at a time when the node is down. */
  Runnable copy(Path of) throws IOException {
    Path copy = Files.createTempDirectory(folder, "copy");
    Folders.replace(copy, of);
    return () -> Folders.replace(of, copy);
  }

  void restart(String office, Runnable whileDown) {
    cluster.crash(office);
    cluster.awaitExit(office);
    whileDown.run();
    cluster.start(office);
  }

  OverlapClients overlapClients() {
    return cluster.direct().overlapClients(history, clients);
  }

  List<Violation> violations() {
    return Checker.check(history);
  }

  @Override
  public void close() {
    try (cluster) {
      clients.close();
    }
    Folders.wipe(folder);
  }
}
