package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.server.node.TestCluster;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

/** A voter meets what a later release has logged. */
class UnreadableEntryTest extends ScriptedLeader {
  private static final byte[] TOO_NEW = ControlCodec.encode(Map.of("entry", "OfALaterRelease"));

  @Test
  void aVoterThatMeetsItWhileClosingClosesAndAppliesNothingAfterIt() throws Exception {
    LogStateMachine machine = new LogStateMachine(disk);
    RatisServer server = server("b", List.of("a", "b", "c"), link(network.join("b")), machine);
    leader.appendEntries(
        appendAt(0)
            .addEntries(barrier(0))
            .addEntries(holding(1, TOO_NEW))
            .addEntries(holding(2, ControlCodec.encode(new Entry.PutVerdict("key", "same"))))
            .addEntries(votersAt(3, "a", "b", "c"))
            .build());
    Thread closer = Thread.ofPlatform().daemon().unstarted(server::close);
    synchronized (machine) {
      leader.appendEntries(appendAt(4).setLeaderCommit(3).build());
      closer.start();
      await("the close waits for the entries to be applied", UnreadableEntryTest::closeIsWaiting);
    }

    assertThat(closer.join(Duration.ofSeconds(20))).isTrue();
    assertThat(machine.read(LogState::verdicts)).isEmpty();
    assertThat(machine.read(LogState::votersEntry)).isEmpty();
    assertThat(machine.takeSnapshot()).isZero();
  }

  @Test
  void anEntryWithAFieldMoreIsApplied() throws Exception {
    LogStateMachine machine = new LogStateMachine(disk);
    byte[] entry = ControlCodec.encode(Map.of("entry", "Revoke", "serial", "abc", "why", "lost"));
    try (RatisServer _ = server("b", List.of("a", "b", "c"), link(network.join("b")), machine)) {
      leader.appendEntries(appendAt(0).addEntries(holding(0, entry)).setLeaderCommit(0).build());
      assertThat(machine.awaitApplied(new LogPosition(TERM, 0), TIMING.patience())).isTrue();
    }
    assertThat(machine.read(LogState::roster).revoked()).containsExactly("abc");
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
      writeLaterSnapshot(snapshots.resolve("snapshot.1_1"));

      cluster.start(office);
      await("it says why", () -> cluster.node(office).problem().orElse("").contains("too new"));
    }
    assertThat(files("")).noneMatch(file -> file.toString().contains(".damaged"));
  }

  @Test
  void aVoterThatIsSentSuchASnapshotWhileClosingClosesAndSaysWhyAtItsNextStart() throws Exception {
    RatisServer server = follower();
    Thread closer = Thread.ofPlatform().daemon().unstarted(server::close);
    append(0, 1);
    Future<Boolean> answered;
    try (GatedDisk.Gate loading = disk.holdAt("sm")) {
      answered = inBackground(() -> sendLaterSnapshot(10));
      loading.awaitArrival();
      closer.start();
      await("the close waits for the snapshot to be loaded", UnreadableEntryTest::closeIsWaiting);
    }

    assertThat(closer.join(Duration.ofSeconds(20))).isTrue();
    assertThat(answered).failsWithin(TIMING.patience());
    assertThatThrownBy(this::follower).hasMessageContaining("too new");
  }

  @Test
  void aVoterThatIsSentSuchASnapshotAppliesNothingAfterIt() throws Exception {
    LogStateMachine machine = new LogStateMachine(disk);
    try (RatisServer server =
        server("b", List.of("a", "b", "c"), link(network.join("b")), machine)) {
      assertThatThrownBy(() -> sendLaterSnapshot(10)).isInstanceOf(IOException.class);
      assertThat(server.alive()).isFalse();
      LogEntryProto next = holding(11, ControlCodec.encode(new Entry.PutVerdict("key", "same")));
      var _ =
          machine.applyTransaction(
              TransactionContext.newBuilder()
                  .setStateMachine(machine)
                  .setServerRole(RaftPeerRole.FOLLOWER)
                  .setLogEntry(next)
                  .build());
    }
    assertThat(machine.read(LogState::verdicts)).isEmpty();
    assertThat(machine.lastEntryIndex()).isNegative();
  }

  private boolean sendLaterSnapshot(long index) throws IOException {
    Path file = folder.resolve("snapshot");
    writeLaterSnapshot(file);
    sendSnapshot(TERM, index, file, votersAt(0, "a", "b", "c"));
    return true;
  }

  private static void writeLaterSnapshot(Path file) {
    new SealedFile(Disk.REAL, file, new FileFormat("run-log-snapshot", 99)).write(TOO_NEW);
  }

  private void logAsALaterRelease(String office, Path log) throws Exception {
    LogSetup setup = setup(log, List.of(office), TestCluster.TIMING);
    try (RatisServer server =
        new RatisServer(
            office,
            setup,
            RatisSettings.of(setup),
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

  private static boolean closeIsWaiting() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Stream::of)
        .anyMatch(
            frame -> Set.of("awaitAllApplied", "stopAndJoin").contains(frame.getMethodName()));
  }
}
