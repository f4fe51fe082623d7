package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.logging.Level;
import java.util.logging.Logger;
import nearjoin.cluster.log.LogSizes;
import nearjoin.cluster.log.LogState;
import nearjoin.faults.Folders;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.StringUtils;
import org.junit.jupiter.api.Test;

class SnapshotInstallerTest extends ScriptedLeader {
  @Test
  void theVotersFollowTheLogWhenAnOldSnapshotComesLate() throws IOException {
    try (RatisServer follower = follower()) {
      append(0, 1);
      leader.appendEntries(
          appendAt(2).setLeaderCommit(1).addEntries(votersAt(2, "a", "b", "c", "d")).build());
      sendSnapshot(TERM, 1);
      assertThat(follower.voters()).contains("d");
    }
  }

  @Test
  void aSnapshotOfEntriesThatTheLogHoldsLeavesTheLaterOnesInUse() throws IOException {
    try (RatisServer _ = follower()) {
      append(0, 5);
      sendSnapshot(TERM, 3);
      assertThat(append(6, 7)).isEqualTo(7);
    }
  }

  @Test
  void aSnapshotEndsALogThatWentAnotherWay() throws IOException {
    try (RatisServer follower = follower()) {
      append(0, 5);
      sendSnapshot(TERM + 1, 3);
      assertThat(follower.status(false).last()).isEqualTo(new LogPosition(TERM + 1, 3));
    }
    assertThat(files("log_")).isEmpty();
  }

  /**
   * Until then Ratis would lose a second snapshot, and the list of voters is not to be stood on.
   */
  @Test
  void aSnapshotIsAnsweredOnlyOnceItIsLoaded() throws Exception {
    RaftLink voter = link(network.join("b"));
    try (RatisServer follower = follower(voter)) {
      int last = LogSizes.DEFAULT.entriesBetweenSnapshots();
      append(0, last);
      Path arrived = files("sm").getFirst().resolve("snapshot.%d_%d".formatted(TERM, last + 10));
      Future<Boolean> answered;
      // The thread that would load it is busy with a snapshot of its own.
      try (GatedDisk.Gate writing = disk.holdAt("sm")) {
        leader.appendEntries(appendAt(last + 1).setLeaderCommit(last).build());
        writing.awaitArrival();
        answered = inBackground(() -> sendAfterReplacement(last + 10));
        await("it is in place", () -> Files.exists(arrived));
        assertThat(answered).failsWithin(A_WHILE).withThrowableOfType(TimeoutException.class);
        assertThatThrownBy(() -> getsVote(voter, "b", TERM + 1, last + 10))
            .hasMessageContaining("not sure who the voters are");
      }
      assertThat(answered).succeedsWithin(TIMING.patience());
      sendAfterReplacement(last + 20);
      assertThat(follower.status(false).last()).isEqualTo(new LogPosition(TERM, last + 20));
    }
  }

  /** Its sender would otherwise wait for ever, since this voter still answers probes. */
  @Test
  void butOneThatIsNeverLoadedEndsTheWaitAndHasTheLogReopened() throws Exception {
    longestWait = A_WHILE;
    try (RatisServer follower = follower()) {
      int last = LogSizes.DEFAULT.entriesBetweenSnapshots();
      append(0, last);

      try (GatedDisk.Gate writing = disk.holdAt("sm")) {
        leader.appendEntries(appendAt(last + 1).setLeaderCommit(last).build());
        writing.awaitArrival();

        assertThat(inBackground(() -> sendAfterReplacement(last + 10)))
            .failsWithin(TIMING.patience())
            .withThrowableThat()
            .withMessageContaining("has stalled");
        assertThat(follower.isStuck()).isTrue();
      }
    }
  }

  /** Ratis logs a line between loading a snapshot and marking it as loaded. There it is held up. */
  @Test
  void aSecondSnapshotDoesNotOvertakeTheEndOfTheFirstOnesLoading() throws IOException {
    Logger updater = Logger.getLogger("org.apache.ratis.server.impl.StateMachineUpdater");
    try (RatisServer follower = follower()) {
      Future<Boolean> answered;
      try (GatedDisk.Gate marking = new GatedDisk.Gate()) {
        updater.setLevel(Level.INFO);
        updater.setFilter(
            line -> {
              if (line.getMessage().contains("appliedIndex: setUnconditionally")) {
                marking.pass();
              }
              return false;
            });
        answered = inBackground(() -> sendAfterReplacement(10) && sendAfterReplacement(20));
        marking.awaitArrival();
        assertThat(answered).failsWithin(A_WHILE).withThrowableOfType(TimeoutException.class);
      }
      assertThat(answered).succeedsWithin(TIMING.patience());
      assertThat(follower.status(false).last()).isEqualTo(new LogPosition(TERM, 20));
    } finally {
      updater.setFilter(null);
      updater.setLevel(null);
    }
  }

  /** The leader's newest list lies beyond the snapshot, so the next append would drop it. */
  @Test
  void theVotersAreTheSnapshotsOwn() throws IOException {
    try (RatisServer follower = follower()) {
      sendAfterReplacement(10);
      append(11, 12);
      assertThat(follower.voters()).containsExactlyInAnyOrder("a", "b", "d");
    }
  }

  /** The power fails once the snapshot is in place, before Ratis has purged or noted the voters. */
  @Test
  void aHalfInstalledSnapshotIsFinishedAtTheStart() throws IOException {
    Path before = folder.resolve("before");
    Path entries;
    try (RatisServer _ = follower()) {
      append(0, 3);
      entries = files("current").getFirst();
      Folders.replace(before, entries);
      sendAfterReplacement(10);
    }
    Folders.replace(entries, before);
    try (RatisServer restarted = follower()) {
      assertThat(restarted.voters()).containsExactlyInAnyOrder("a", "b", "d");
      assertThat(append(11, 12)).isEqualTo(12);
    }
  }

  @Test
  void anOldSnapshotThatWasMovedAwayForANewOneComesBackAtTheStart() throws IOException {
    try (RatisServer _ = follower()) {
      sendAfterReplacement(10);
      append(11, 12);
    }
    FileUtils.move(files("sm").getFirst().toFile(), ".tmp" + StringUtils.currentDateTime());
    try (RatisServer restarted = follower()) {
      assertThat(restarted.status(false).last()).isEqualTo(new LogPosition(TERM, 12));
    }
  }

  @Test
  void aSnapshotThatWasHalfWrittenIsClearedAway() throws Exception {
    follower().close();
    Path pending = Files.writeString(files("sm").getFirst().resolve("snapshot.1_9.pending"), "cut");
    follower().close();
    assertThat(pending).doesNotExist();
  }

  @Test
  void aVotersOwnSnapshotOutlastsTheLossOfTheSmallFilesBesideIt() throws Exception {
    int last = 3 * LogSizes.DEFAULT.entriesBetweenSnapshots();
    try (RatisServer _ = follower()) {
      leader.appendEntries(appendAt(0).addEntries(votersAt(0, "a", "b", "d")).build());
      append(1, last);
      Path first = files("log_0-").getFirst();
      leader.appendEntries(appendAt(last + 1).setLeaderCommit(last).build());
      await("the first entries are purged", () -> Files.notExists(first));
    }
    Files.delete(files("raft-meta.conf").getFirst());
    for (Path file : files("snapshot")) {
      if (file.toString().endsWith(".md5")) {
        Files.writeString(file, "damaged");
      }
    }
    try (RatisServer restarted = follower()) {
      assertThat(restarted.voters()).containsExactlyInAnyOrder("a", "b", "d");
      assertThat(append(last + 1, last + 1)).isEqualTo(last + 1);
    }
  }

  /** In the entries that it covers, d has replaced c. Later, e begins to join. */
  private boolean sendAfterReplacement(long index) throws IOException {
    LogState state = new LogState();
    state.noteVotersEntry(votersAt(5, "a", "b", "d").build().toByteArray());
    sendSnapshot(TERM, index, state, votersAt(index + 20, "a", "b", "d", "e"));
    return true;
  }
}
