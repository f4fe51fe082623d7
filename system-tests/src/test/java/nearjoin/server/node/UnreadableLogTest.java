package nearjoin.server.node;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.cluster.log.LogSizes;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.faults.Folders;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import org.junit.jupiter.api.Test;

/** Only proven damage may cost a voter its log. */
class UnreadableLogTest extends VoterCluster {
  private static final int SNAPSHOT_ROUTE = 3;
  private static final int RESULT_FILES_ROUTE = 13;

  /** That is how Ratis leaves the file when it stands for election on a full disk. */
  @Test
  void emptyTermFilesOnAllVotersLoseNothing() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      cluster.isolate("c");
      setDeadline(cluster, "a", 77);
      cluster.close();
      cluster.network.heal();
      for (String voter : VOTERS) {
        Files.writeString(logFile(cluster, voter, "raft-meta"), "");
      }
      cluster.up();

      for (String voter : VOTERS) {
        assertThat(deadlineAt(cluster, voter)).isEqualTo(77);
        assertThat(setAside(cluster, voter)).isEmpty();
      }
    }
  }

  /** Ratis has no checksum for that file, and stops if it differs from the log. */
  @Test
  void damagedListsOfVotersOnAllVotersLoseNothing() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      setDeadline(cluster, "a", 77);
      cluster.close();
      for (String voter : VOTERS) {
        Path list = logFile(cluster, voter, "raft-meta").resolveSibling("raft-meta.conf");
        // The last letter of the last voter's name.
        byte[] bytes = Files.readAllBytes(list);
        bytes[bytes.length - 3] ^= 0x08;
        Files.write(list, bytes);
      }
      cluster.up();

      for (String voter : VOTERS) {
        assertThat(deadlineAt(cluster, voter)).isEqualTo(77);
        assertThat(setAside(cluster, voter)).isEmpty();
      }
    }
  }

  @Test
  void votersThatFailToStoreATermElectALeaderOnceTheyCan() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      setDeadline(cluster, "a", 77);
      Map<String, Path> obstacles = new HashMap<>();
      for (String voter : VOTERS) {
        Path pending = logFile(cluster, voter, "raft-meta").resolveSibling("raft-meta.tmp");
        obstacles.put(voter, Files.createDirectories(pending.resolve("in the way")));
      }
      String leader = cluster.leader();
      cluster.isolate(leader);
      await(
          "a voter names the file",
          () ->
              VOTERS.stream()
                  .anyMatch(v -> cluster.node(v).problem().orElse("").contains("raft-meta.tmp")));
      cluster.network.heal();
      obstacles.values().forEach(obstacle -> Folders.wipe(obstacle.getParent()));

      for (String voter : VOTERS) {
        assertThat(deadlineAt(cluster, voter)).isEqualTo(77);
      }
    }
  }

  @Test
  void votersThatFailToStoreTheirListGoOnOnceTheyCan() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      setDeadline(cluster, "a", 77);
      Path pending = logFile(cluster, "c", "raft-meta").resolveSibling("raft-meta.conf.tmp");
      RunLog before = cluster.node("c").runLog().orElseThrow();
      Files.createDirectories(pending.resolve("in the way"));
      // Each leader logs the list of voters first.
      await(
          "c has stopped its log",
          () -> {
            String leader = cluster.leader();
            try {
              cluster
                  .node(leader)
                  .runLog()
                  .orElseThrow()
                  .handOverTo(leader.equals("a") ? "b" : "a");
            } catch (NearjoinException | NoSuchElementException _) {
              // The next look finds the new leader.
            }
            return !cluster.node("c").runLog().equals(Optional.of(before));
          });
      Folders.wipe(pending);

      assertThat(deadlineAt(cluster, "c")).isEqualTo(77);
      assertThat(setAside(cluster, "c")).isEmpty();
    }
  }

  @Test
  void aVoterThatReopensItsLogDoesNotWaitForADeadOne() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      String leader = cluster.leader();
      String struck = leader.equals("c") ? "b" : "c";
      setDeadline(cluster, struck, 77);
      Path pending = logFile(cluster, struck, "raft-meta").resolveSibling("raft-meta.conf.tmp");
      Optional<RunLog> before = cluster.node(struck).runLog();
      Files.createDirectories(pending.resolve("in the way"));

      cluster.stop(leader);
      await("it has stopped its log", () -> !cluster.node(struck).runLog().equals(before));
      Folders.wipe(pending);

      assertThat(deadlineAt(cluster, struck)).isEqualTo(77);
    }
  }

  /** The run log opens, and the next part does not, as for a process with one descriptor left. */
  @Test
  void aVoterThatFailsHalfwayThroughItsStartLetsGoOfItsLog() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      setDeadline(cluster, "a", 77);
      cluster.stop("c");
      AtomicBoolean failed = new AtomicBoolean();
      cluster.tamper(inner -> new FailsOnceAtResults(inner, failed));

      cluster.start("c");

      assertThat(deadlineAt(cluster, "c")).isEqualTo(77);
      assertThat(failed).isTrue();
    }
  }

  /** The store of results is the first part after the log, and serves a route as it is made. */
  private record FailsOnceAtResults(Transport inner, AtomicBoolean failed)
      implements ForwardingTransport {
    @Override
    public void serve(Route route, Handler handler) {
      inner.serve(route, handler);
      if (route.id() == RESULT_FILES_ROUTE && !failed.getAndSet(true)) {
        throw new NearjoinException(ErrorCode.DISK_FAILED, "Too many open files.");
      }
    }
  }

  /** A link to itself fails to open, as any file does for a process that has no descriptor left. */
  @Test
  void aLogThatCannotBeOpenedForAWhileStaysWhereItIs() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      setDeadline(cluster, "a", 77);
      cluster.close();
      Map<String, Path> entries = new HashMap<>();
      for (String voter : VOTERS) {
        Path file = logFile(cluster, voter, "log_");
        entries.put(voter, file);
        Files.move(file, folder.resolve("entries of " + voter));
        Files.createSymbolicLink(file, file);
        cluster.start(voter);
      }
      for (String voter : VOTERS) {
        awaitProblem(cluster, voter, "Cannot open the run log");
        Files.move(folder.resolve("entries of " + voter), entries.get(voter), ATOMIC_MOVE);
      }

      for (String voter : VOTERS) {
        assertThat(deadlineAt(cluster, voter)).isEqualTo(77);
        assertThat(setAside(cluster, voter)).isEmpty();
      }
    }
  }

  @Test
  void aFileThatIsCutAtItsDamageIsKeptWhole() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      cluster.stop("a");
      byte[] damaged = flipBit(logFile(cluster, "a", "log_inprogress"), 30);
      cluster.up();

      assertThat(cluster.parts("a").data().resolve("run-log.cut-0")).hasBinaryContent(damaged);
    }
  }

  @Test
  void aLeaderWhoseSnapshotIsDamagedWritesItAnewAndPausesBetweenTries() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      int entries = 2 * LogSizes.DEFAULT.entriesBetweenSnapshots();
      String leader = cluster.leader();
      for (int seconds = 1; seconds <= entries / 2 + 20; seconds++) {
        setDeadline(cluster, leader, seconds);
      }
      String emptied = leader.equals("a") ? "b" : "a";
      cluster.stop(emptied);
      cluster.wipe(emptied);
      for (String voter : VOTERS) {
        if (!voter.equals(emptied)) {
          flipBit(logFile(cluster, voter, "snapshot"), 60);
        }
      }
      AtomicInteger sent = new AtomicInteger();
      cluster.network.intercept(
          (_, _, route) -> {
            sent.addAndGet(route.id() == SNAPSHOT_ROUTE ? 1 : 0);
            return Verdict.DELIVER;
          });
      long start = System.nanoTime();
      cluster.up();

      assertThat(deadlineAt(cluster, emptied)).isEqualTo(entries / 2 + 20);
      long pauses = (System.nanoTime() - start) / TestCluster.TIMING.pause().toNanos();
      assertThat(sent).hasValueBetween(1, (int) pauses + 2);
    }
  }

  private static byte[] flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
    return bytes;
  }
}
