package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Settings;
import nearjoin.faults.Folders;
import org.junit.jupiter.api.io.TempDir;

/** Helps tests that harm run logs. The voters a, b and c hold no records; d and e do. */
@SideBySide
abstract class VoterCluster {
  static final List<String> VOTERS = List.of("a", "b", "c");

  @TempDir Path folder;

  /** Each run finds one pair more than the last. */
  static RunReport addPairAndRun(TestCluster cluster, int deed) throws Exception {
    cluster.write("d", "id" + deed, deed);
    cluster.write("e", "id" + deed, deed);
    return cluster.completeRun("d");
  }

  /** Leaves a mark in the run log that is easy to look for. */
  static void setDeadline(TestCluster cluster, String voter, long seconds) throws Exception {
    persistently(
        () ->
            cluster
                .control(voter)
                .changeSettings(old -> new Settings(old.match(), null, old.keepRuns(), seconds)));
  }

  static long deadlineAt(TestCluster cluster, String voter) throws Exception {
    return persistently(() -> cluster.control(voter).settings()).deadlineSeconds();
  }

  static RunReport latestAt(TestCluster cluster, String voter) throws Exception {
    return persistently(() -> cluster.node(voter).openResult(OptionalLong.empty())).report();
  }

  static void awaitProblem(TestCluster cluster, String voter, String words) throws Exception {
    await(voter + " says " + words, () -> cluster.node(voter).problem().orElse("").contains(words));
  }

  static Path log(TestCluster cluster, String voter) {
    return cluster.parts(voter).runLogFolder();
  }

  /** The first of a log's files whose name begins so. */
  static Path logFile(TestCluster cluster, String voter, String prefix) throws IOException {
    return Folders.named(log(cluster, voter), prefix).getFirst();
  }

  /** The names of the logs that a voter has set aside. */
  static List<String> setAside(TestCluster cluster, String voter) throws IOException {
    try (Stream<Path> files = Files.list(cluster.parts(voter).data())) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.startsWith("run-log."))
          .toList();
    }
  }
}
