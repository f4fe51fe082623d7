package nearjoin.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogSizes;
import nearjoin.cluster.log.LogState;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.config.Timing;
import nearjoin.faults.Folders;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.SideBySide;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.io.TempDir;

/** A real voter, b, and the requests that a test sends it in the name of a leader, a. */
@SideBySide
abstract class ScriptedLeader {
  /** Long enough for an answer that was not held back. */
  static final Duration A_WHILE = Duration.ofSeconds(1);

  static final Timing TIMING = Timing.of(Duration.ofMinutes(5), Duration.ofSeconds(30));
  static final long TERM = 1;

  final MemoryNetwork network = new MemoryNetwork(1);
  Duration longestWait = TIMING.leaderWait();
  final RaftLink leader = link(network.join("a"));

  final GatedDisk disk = new GatedDisk();

  @TempDir Path folder;

  static <T> Future<T> inBackground(Callable<T> step) {
    FutureTask<T> task = new FutureTask<>(step);
    Thread.startVirtualThread(task);
    return task;
  }

  /** As the first release wrote it: only the request names the voters. */
  void sendSnapshot(long term, long index) throws IOException {
    sendSnapshot(term, index, new LogState(), votersAt(0, "a", "b", "c"));
  }

  void sendSnapshot(long term, long index, LogState state, LogEntryProto.Builder leadersVoters)
      throws IOException {
    Path file = folder.resolve("snapshot");
    int version = state.votersEntry().isPresent() ? 2 : 1;
    new SealedFile(Disk.REAL, file, new FileFormat("run-log-snapshot", version))
        .write(ControlCodec.encode(state));
    sendSnapshot(term, index, file, leadersVoters);
  }

  void sendSnapshot(long term, long index, Path file, LogEntryProto.Builder leadersVoters)
      throws IOException {
    FileChunkProto.Builder content =
        FileChunkProto.newBuilder()
            .setFilename("sm/snapshot.%d_%d".formatted(term, index))
            .setData(ByteString.copyFrom(Files.readAllBytes(file)))
            .setFileDigest(
                ByteString.copyFrom(MD5FileUtil.computeMd5ForFile(file.toFile()).getDigest()))
            .setDone(true);
    SnapshotChunkProto.Builder chunk =
        SnapshotChunkProto.newBuilder()
            .setRequestId("only")
            .setTermIndex(TermIndexProto.newBuilder().setTerm(term).setIndex(index))
            .addFileChunks(content)
            .setDone(true);
    InstallSnapshotRequestProto.Builder request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(header())
            .setLeaderTerm(term)
            .setSnapshotChunk(chunk)
            .setLastRaftConfigurationLogEntryProto(leadersVoters);
    assertThat(leader.installSnapshot(request.build()).getServerReply().getSuccess()).isTrue();
  }

  static LogEntryProto.Builder votersAt(long index, String... names) {
    return barrier(index).toBuilder()
        .setConfigurationEntry(RaftConfigurationProto.newBuilder().addAllPeers(peers(names)));
  }

  static List<RaftPeerProto> peers(String... names) {
    return Stream.of(names)
        .map(name -> RaftPeer.newBuilder().setId(name).build().getRaftPeerProto())
        .toList();
  }

  boolean getsVote(String candidate, long term, long lastIndex) throws IOException {
    return getsVote(leader, candidate, term, lastIndex);
  }

  static boolean getsVote(RaftLink via, String candidate, long term, long lastIndex)
      throws IOException {
    RequestVoteRequestProto request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(
                header().toBuilder().setRequestorId(ByteString.copyFromUtf8(candidate)))
            .setCandidateTerm(term)
            .setCandidateLastEntry(TermIndexProto.newBuilder().setTerm(TERM).setIndex(lastIndex))
            .build();
    return via.requestVote(request).getServerReply().getSuccess();
  }

  RatisServer follower(RaftLink link) throws IOException {
    return server("b", List.of("a", "b", "c"), link);
  }

  RatisServer server(String name, List<String> founders, RaftLink link) throws IOException {
    return server(name, founders, link, new LogStateMachine(disk));
  }

  RatisServer server(String name, List<String> founders, RaftLink link, LogStateMachine machine)
      throws IOException {
    LogSetup setup = setup(folder.resolve(name), founders, TIMING);
    return new RatisServer(name, setup, RatisSettings.of(setup), link, machine, longestWait);
  }

  static LogSetup setup(Path log, List<String> founders, Timing timing) {
    return new LogSetup(
        log,
        founders,
        founders.size() != 1,
        timing,
        LogSizes.DEFAULT,
        0,
        true,
        new LastCommit(log.resolveSibling("mirror-" + log.getFileName())));
  }

  static AppendEntriesRequestProto.Builder appendAt(long first) {
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder().setServerRequest(header()).setLeaderTerm(TERM);
    if (first > 0) {
      request.setPreviousLog(TermIndexProto.newBuilder().setTerm(TERM).setIndex(first - 1));
    }
    return request.setLeaderCommit(-1);
  }

  long append(long first, long last) {
    AppendEntriesRequestProto.Builder request = appendAt(first);
    for (long index = first; index <= last; index++) {
      request.addEntries(barrier(index));
    }
    try {
      AppendEntriesReplyProto reply = leader.appendEntries(request.build());
      return reply.getMatchIndex();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static LogEntryProto barrier(long index) {
    ByteString data = ByteString.copyFrom(ControlCodec.encode(new Entry.Barrier()));
    return LogEntryProto.newBuilder()
        .setTerm(TERM)
        .setIndex(index)
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder()
                .setLogData(data)
                .setClientId(ClientId.randomId().toByteString()))
        .build();
  }

  static RaftRpcRequestProto header() {
    ByteString group = RaftGroupId.valueOf(new UUID(0, 1)).toByteString();
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8("a"))
        .setReplyId(ByteString.copyFromUtf8("b"))
        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(group))
        .build();
  }

  static RaftLink link(Transport transport) {
    RecoveryProtocol recovery = new RecoveryProtocol();
    recovery.committed(LogPosition.NONE);
    return new RaftLink(transport, recovery, new Quiescence(TIMING, () -> true), TIMING);
  }

  RatisServer follower() throws IOException {
    return follower(link(network.join("b")));
  }

  /** The files of b whose names begin so. */
  List<Path> files(String prefix) throws IOException {
    return Folders.named(folder.resolve("b"), prefix);
  }
}
