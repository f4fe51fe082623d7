package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult.NOT_LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogSizes;
import nearjoin.common.concurrent.Parallel;
import nearjoin.faults.Folders;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.Test;

class RaftLinkTest extends ScriptedLeader {
  private static final List<String> VOTERS = List.of("a", "b", "c");

  /** A request that its sender has given up may still be under way when the next one arrives. */
  @Test
  void appendsThatOverlapAreAcknowledgedOnlyOnceStored() throws Exception {
    try (RatisServer follower = follower(link(network.join("b")))) {
      for (long next = 0; next < 100; next += 2) {
        long first = next;
        List<Long> acknowledged = Parallel.map(2, extra -> append(first, first + extra));
        assertThat(acknowledged).containsExactly(first, first + 1);
        assertThat(follower.status(false).last()).isEqualTo(new LogPosition(TERM, first + 1));
      }
    }
  }

  /** Ratis repeats a request that throws for ever. After a miss it goes back, to its snapshot. */
  @Test
  void anAppendWhosePreviousEntryWasPurgedIsAMiss() throws IOException {
    try (RatisServer follower = follower(link(network.join("b")))) {
      append(0, 0);
      AppendEntriesReplyProto reply =
          leader.appendEntries(appendAt(1).clearPreviousLog().addEntries(barrier(1)).build());

      assertThat(reply.getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.INCONSISTENCY);
      assertThat(reply.getNextIndex()).isZero();
      assertThat(follower.status(false).last()).isEqualTo(new LogPosition(TERM, 0));
    }
  }

  /** The first entry is of an earlier term, so it has a file of its own, and goes alone. */
  @Test
  void soAVoterCatchesUpThoughItsLastEntryIsPurgedWhileItIsCalled() throws Exception {
    CompletableFuture<Verdict> firstCall = new CompletableFuture<>();
    LogSetup setup =
        new LogSetup(
            folder.resolve("c"),
            VOTERS,
            true,
            TIMING,
            new LogSizes(4, 1 << 20),
            0,
            true,
            new LastCommit(folder.resolve("mirror")));
    RaftProperties settings = RatisSettings.of(setup);
    // The pause after a failed call would be a minute.
    RaftServerConfigKeys.Rpc.setSleepTime(settings, TimeDuration.ONE_MILLISECOND);
    try (RatisServer behind = follower();
        RatisServer next =
            new RatisServer(
                "c",
                setup,
                settings,
                link(network.join("c")),
                new LogStateMachine(disk),
                TIMING.leaderWait());
        RatisServer _ = server("a", VOTERS, leader)) {
      append(0, 0);
      RaftRpcRequestProto toNext =
          header().toBuilder().setReplyId(ByteString.copyFromUtf8("c")).build();
      leader.appendEntries(appendAt(0).setServerRequest(toNext).addEntries(barrier(0)).build());
      network.intercept(
          (_, callee, route) ->
              callee.equals("b") && route.equals(RaftRoutes.APPEND) && !firstCall.isDone()
                  ? firstCall.join()
                  : Verdict.DELIVER);
      try {
        leader.startLeaderElection(
            StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(toNext)
                .setLeaderLastEntry(TermIndexProto.newBuilder().setTerm(TERM).setIndex(0))
                .build());
        await("c leads", next::leads);
        for (int entry = 0; entry < 8; entry++) {
          persistently(() -> next.write(ControlCodec.encode(new Entry.Barrier())));
        }
        await("entry 0 is purged", () -> Folders.named(folder.resolve("c"), "log_0").isEmpty());
      } finally {
        firstCall.complete(Verdict.LOSE_REQUEST);
      }

      await("b has caught up", () -> behind.status(false).last().equals(next.status(false).last()));
    }
  }

  @Test
  void theVotersFollowTheLogWhenEntriesAreReplaced() throws IOException {
    try (RatisServer follower = follower(link(network.join("b")))) {
      append(0, 3);
      LogEntryProto.Builder replacing = votersAt(3, "a", "b", "c", "d").setTerm(TERM + 1);
      leader.appendEntries(
          appendAt(3).setLeaderTerm(TERM + 1).setLeaderCommit(3).addEntries(replacing).build());
      assertThat(follower.status(false).last()).isEqualTo(new LogPosition(TERM + 1, 3));
      assertThat(follower.voters()).contains("d");
    }
  }

  @Test
  void aRewriteThatBrokeOffReopensTheLogOnceALeaderIsHeard() throws IOException {
    try (RatisServer follower = follower(link(network.join("b")))) {
      append(0, 3);
      AppendEntriesRequestProto.Builder replacing =
          appendAt(3).setLeaderTerm(TERM + 1).addEntries(votersAt(3, "a", "b").setTerm(TERM + 1));
      AppendEntriesRequestProto.Builder failing = replacing.clone();
      failing
          .getServerRequestBuilder()
          .getRaftGroupIdBuilder()
          .setId(RaftGroupId.randomId().toByteString());

      assertThatIOException().isThrownBy(() -> leader.appendEntries(failing.build()));
      assertThat(follower.isStuck()).as("while its vote may be needed").isFalse();

      leader.appendEntries(replacing.build());
      assertThat(follower.isStuck()).isTrue();
    }
  }

  @Test
  void theVotersFollowTheLogWhenAnOldAppendComesLate() throws IOException {
    try (RatisServer follower = follower(link(network.join("b")))) {
      append(0, 1);
      leader.appendEntries(appendAt(2).addEntries(votersAt(2, "a", "b", "c", "d")).build());
      assertThat(append(0, 1)).isEqualTo(1);
      assertThat(follower.voters()).contains("d");
    }
  }

  @Test
  void aVoteForANewcomerBindsLikeAnyOther() throws IOException {
    RaftLink voter = link(network.join("b"));
    try (RatisServer _ = follower(voter)) {
      append(0, 3);
      assertThat(getsVote("d", TERM, 9)).as("a term that Ratis may have voted in").isFalse();
      assertThat(getsVote("d", TERM + 1, 2)).as("a shorter log").isFalse();
      assertThat(getsVote("d", TERM + 1, 9)).isTrue();

      assertThat(getsVote("e", TERM + 1, 9)).as("another newcomer").isFalse();
      assertThat(getsVote("c", TERM + 1, 9)).as("an old voter").isFalse();
      AppendEntriesRequestProto earlier =
          AppendEntriesRequestProto.newBuilder()
              .setServerRequest(header())
              .setLeaderTerm(TERM)
              .build();
      assertThat(leader.appendEntries(earlier).getResult())
          .as("following in an earlier term")
          .isEqualTo(NOT_LEADER);
      assertThat(voter.appendEntries(earlier).getResult())
          .as("leading in one")
          .isEqualTo(NOT_LEADER);
    }
  }

  @Test
  void aVoteForANewcomerOutlastsARestart() throws IOException {
    try (RatisServer _ = follower(link(network.join("b")))) {
      assertThat(getsVote("d", TERM + 5, 9)).isTrue();
    }
    try (RatisServer restarted = follower(link(network.join("b")))) {
      assertThat(restarted.status(false).term()).isEqualTo(TERM + 5);
    }
  }

  /** After a lost disk, b would take its floor from a, b and c alone, and could vote again. */
  @Test
  void aNewcomerGetsNoVoteFromAStrangerUntilItsEntryIsCommitted() throws IOException {
    RaftLink newcomer = link(network.join("d"));
    try (RatisServer _ = follower(link(network.join("b")));
        RatisServer _ = server("d", List.of(), newcomer)) {
      RaftConfigurationProto.Builder grown =
          RaftConfigurationProto.newBuilder().addAllPeers(peers("a", "b", "c", "d"));
      tellNewcomer(0, grown.clone().addAllOldPeers(peers("a", "b", "c")));
      assertThat(getsVote(newcomer, "d", TERM + 1, 9)).isFalse();

      // A leader logs the new voters alone once the entry with both lists is committed.
      tellNewcomer(1, grown);
      assertThat(getsVote(newcomer, "d", TERM + 2, 9)).isTrue();
    }
  }

  private void tellNewcomer(long index, RaftConfigurationProto.Builder voters) throws IOException {
    RaftRpcRequestProto.Builder header =
        header().toBuilder().setReplyId(ByteString.copyFromUtf8("d"));
    LogEntryProto.Builder entry = barrier(index).toBuilder().setConfigurationEntry(voters);
    AppendEntriesReplyProto reply =
        leader.appendEntries(appendAt(index).setServerRequest(header).addEntries(entry).build());
    assertThat(reply.getMatchIndex()).isEqualTo(index);
  }

  /** It cannot be elected itself, so its longer log must not stop the others. */
  @Test
  void aLeavingVoterAsksOnlyForTheListThatSeatsItAndWhatIsCommitted() throws Exception {
    LogStateMachine machine = new LogStateMachine(disk);
    try (RatisServer _ = server("b", List.of("a", "b", "c"), link(network.join("b")), machine)) {
      append(0, 1);
      leader.appendEntries(appendAt(2).addEntries(votersAt(2, "a", "b", "c", "d")).build());
      append(3, 5);
      LogEntryProto.Builder removal = votersAt(6, "a", "c", "d");
      removal.getConfigurationEntryBuilder().addAllOldPeers(peers("a", "b", "c", "d"));
      leader.appendEntries(appendAt(6).addEntries(removal).build());
      assertThat(getsVote("c", TERM + 1, 1)).as("a log with only three voters").isFalse();
      assertThat(getsVote("c", TERM + 2, 2)).isTrue();

      leader.appendEntries(appendAt(7).setLeaderTerm(TERM + 2).setLeaderCommit(4).build());
      assertThat(machine.awaitApplied(new LogPosition(TERM, 4), TIMING.patience())).isTrue();
      assertThat(getsVote("d", TERM + 3, 3)).as("a log that lacks a committed entry").isFalse();
      assertThat(getsVote("d", TERM + 4, 4)).isTrue();
    }
  }

  /** While a removal is under way, the old group's majority may rest on this vote. */
  @Test
  void aVoterWhoseLogLeavesItOutStillVotesOnce() throws IOException {
    try (RatisServer _ = follower(link(network.join("b")))) {
      append(0, 1);
      leader.appendEntries(appendAt(2).addEntries(votersAt(2, "a", "c")).build());
    }
    try (RatisServer _ = follower(link(network.join("b")))) {
      assertThat(getsVote("a", TERM + 1, 1)).as("a shorter log").isFalse();
      assertThat(getsVote("a", TERM + 2, 2)).isTrue();
      assertThat(getsVote("c", TERM + 2, 2)).as("a second vote").isFalse();
    }
  }
}
