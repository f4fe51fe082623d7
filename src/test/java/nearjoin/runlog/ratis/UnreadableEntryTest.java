package nearjoin.runlog.ratis;

import static nearjoin.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import nearjoin.disk.Disk;
import nearjoin.disk.FileFormat;
import nearjoin.disk.SealedFile;
import nearjoin.node.TestCluster;
import nearjoin.runlog.Documents;
import nearjoin.runlog.Entry;
import nearjoin.runlog.LogSizes;
import nearjoin.runlog.LogState;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

/** A voter meets what a later release has logged. */
class UnreadableEntryTest extends ScriptedLeader {
  private static final byte[] TOO_NEW = Documents.encode(Map.of("entry", "OfALaterRelease"));

  @Test
  void aVoterThatMeetsItWhileClosingClosesAndAppliesNothingAfterIt() throws Exception {
    LogStateMachine machine = new LogStateMachine(disk);
    RatisServer server = server("b", List.of("a", "b", "c"), link(network.join("b")), machine);
    leader.appendEntries(
        appendAt(0)
            .addEntries(barrier(0))
            .addEntries(holding(1, TOO_NEW))
            .addEntries(holding(2, Documents.encode(new Entry.PutVerdict("key", "same"))))
            .addEntries(votersAt(3, "a", "b", "c"))
            .build());
    Thread closer = Thread.ofPlatform().daemon().unstarted(server::close);
    synchronized (machine) {
      leader.appendEntries(appendAt(4).setLeaderCommit(3).build());
      closer.start();
      await("Ratis waits for the entries to be applied", UnreadableEntryTest::ratisIsClosing);
    }

    assertThat(closer.join(Duration.ofSeconds(20))).isTrue();
    assertThat(machine.read(LogState::verdicts)).isEmpty();
    assertThat(machine.read(LogState::votersEntry)).isEmpty();
    assertThat(machine.takeSnapshot()).isZero();
  }

  @Test
  void aNodeNamesItAndKeepsItsLog() throws Exception {
    try (TestCluster cluster = new TestCluster(folder.resolve("b"), 1, 1).up()) {
      String office = cluster.leader();
      Path log = cluster.parts(office).runLogFolder();
      cluster.stop(office);
      logAsALaterRelease(office, log);

      cluster.start(office);
      await(
          "it says why",
          () -> cluster.node(office).problem().orElse("").contains("cannot read entry"));
      assertThatThrownBy(() -> cluster.node(office).openResult(OptionalLong.empty()))
          .hasMessageContaining("cannot read entry");
    }
    assertThat(files("")).noneMatch(file -> file.toString().contains(".damaged"));
  }

  @Test
  void aSnapshotOfALaterFormatIsNotSetAside() throws Exception {
    try (TestCluster cluster = new TestCluster(folder.resolve("b"), 3, 3).up()) {
      String office = cluster.leader();
      Path log = cluster.parts(office).runLogFolder();
      cluster.stop(office);
      Path snapshots =
          files("sm").stream().filter(file -> file.startsWith(log)).findAny().orElseThrow();
      new SealedFile(
              Disk.REAL, snapshots.resolve("snapshot.1_1"), new FileFormat("run-log-snapshot", 2))
          .write(TOO_NEW);

      cluster.start(office);
      await("it says why", () -> cluster.node(office).problem().orElse("").contains("too new"));
    }
    assertThat(files("")).noneMatch(file -> file.toString().contains(".damaged"));
  }

  private void logAsALaterRelease(String office, Path log) throws Exception {
    try (RatisServer server =
        new RatisServer(
            office,
            List.of(office),
            RatisSettings.of(log, TestCluster.TIMING, LogSizes.DEFAULT, false),
            link(network.join(office)),
            new LogStateMachine(Disk.REAL),
            TIMING.leaderWait())) {
      await("it leads", server::leads);
      var _ = server.write(TOO_NEW);
    }
  }

  private static LogEntryProto holding(long index, byte[] data) {
    LogEntryProto.Builder entry = barrier(index).toBuilder();
    entry.getStateMachineLogEntryBuilder().setLogData(ByteString.copyFrom(data));
    return entry.build();
  }

  private static boolean ratisIsClosing() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Stream::of)
        .anyMatch(frame -> frame.getMethodName().equals("stopAndJoin"));
  }
}
