package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogSizes;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.Settings;
import nearjoin.config.Timing;
import nearjoin.faults.Folders;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Run logs on a network in memory, without the nodes around them. */
abstract class RealVoters {
  final MemoryNetwork network = new MemoryNetwork(1);
  final Map<String, RunLog> logs = new ConcurrentHashMap<>();
  private List<String> founders = List.of();

  @TempDir Path folder;

  void found(List<String> voters) throws Exception {
    founders = voters;
    voters.forEach(voter -> start(voter, voter));
    persistently(
        () -> {
          logs.get(voters.getFirst()).found(new Entry.Found(members(), null, Settings.DEFAULT, 0));
          return null;
        });
  }

  /** Together, since Ratis takes up to a second to close. */
  @AfterEach
  void stopAll() {
    List.copyOf(logs.keySet()).stream()
        .map(voter -> CompletableFuture.runAsync(() -> stop(voter), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  Transport connect(String voter) {
    return network.join(voter);
  }

  Timing timingOf(String voter) {
    return TestCluster.TIMING;
  }

  int sinceVersion(String voter, Entry entry) {
    return entry.sinceVersion();
  }

  void start(String voter, String disk) {
    logs.put(
        voter,
        new RatisRunLog(
            new LogSetup(
                folder.resolve(disk),
                founders,
                founders.size() > 1,
                timingOf(voter),
                LogSizes.DEFAULT,
                System.currentTimeMillis(),
                true,
                new LastCommit(folder.resolve("mirror-" + disk))),
            connect(voter),
            () -> Roster.founding(members()),
            entry -> sinceVersion(voter, entry)));
  }

  void stop(String voter) {
    network.down(voter);
    logs.remove(voter).close();
  }

  /** The leader, once every voter has caught up. */
  String settledLeader() throws Exception {
    for (String voter : founders) {
      verdictsAt(voter);
    }
    return awaitLeader();
  }

  String awaitLeader() throws Exception {
    List<String> found = new ArrayList<>();
    await("one leads", () -> found.addAll(leaders()));
    return found.getFirst();
  }

  List<String> leaders() {
    return logs.keySet().stream().filter(voter -> logs.get(voter).leads()).toList();
  }

  List<String> othersThan(String voter) {
    return founders.stream().filter(other -> !other.equals(voter)).toList();
  }

  Map<String, String> verdictsAt(String voter) throws Exception {
    return persistently(() -> logs.get(voter).readConfirmed(LogState::verdicts));
  }

  List<Path> files(String disk) throws IOException {
    return Folders.walk(folder.resolve(disk));
  }

  private List<Member> members() {
    return founders.stream().map(voter -> new Member(voter, "", "", true, true)).toList();
  }
}
