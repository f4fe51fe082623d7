package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Entry;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;

/** What is acknowledged must be on the disk, the names of its files included. */
class LogDurabilityTest extends ScriptedLeader {
  /** Enough for several files. */
  private static final int ENTRIES = 500;

  @Test
  void aFollowerKeepsItsEntriesOnAFileSystemThatForgetsUnsyncedNames() throws IOException {
    try (RatisServer _ = follower()) {
      for (long first = 0; first < ENTRIES; first += 50) {
        append(first, first + 49);
        assertThat(disk.syncedNames()).containsAll(files("log_")).containsAll(files("raft-meta"));
      }
      assertThat(files("log_")).hasSizeGreaterThan(1);
    }
    for (Path file : files("log_")) {
      if (!disk.syncedNames().contains(file)) {
        Files.delete(file);
      }
    }
    try (RatisServer restarted = follower()) {
      assertThat(restarted.status(false).last()).isEqualTo(new LogPosition(TERM, ENTRIES - 1));
    }
  }

  @Test
  void aLeaderCommitsNothingBeforeItsFolderIsSynced() throws Exception {
    LogSetup quick = setup(folder.resolve("b"), List.of("b"), TestCluster.TIMING);
    try (RatisServer alone =
        new RatisServer(
            "b",
            quick,
            RatisSettings.of(quick),
            link(network.join("b")),
            new LogStateMachine(disk),
            TIMING.patience())) {
      await("it leads", alone::leads);
      Future<byte[]> committed;
      try (GatedDisk.Gate sync = disk.holdAt("current")) {
        committed = inBackground(() -> alone.write(ControlCodec.encode(new Entry.Barrier())));
        sync.awaitArrival();
        assertThat(committed).failsWithin(A_WHILE).withThrowableOfType(TimeoutException.class);
      }
      assertThat(committed).succeedsWithin(TIMING.patience());
    }
  }

  /** Ratis keeps the entry in memory, and would take the leader's next try for a repeat. */
  @Test
  void anEntryWhoseWriteFailedIsNeverAcknowledged() throws IOException {
    try (RatisServer follower = follower()) {
      append(0, 0);
      disk.failNextSync();
      assertThatThrownBy(() -> append(1, 1)).isInstanceOf(UncheckedIOException.class);
      assertThatThrownBy(() -> append(1, 1)).isInstanceOf(UncheckedIOException.class);
      assertThat(follower.alive()).as("spared a reopening").isFalse();
    }
  }

  /** A live peer's slow answer is no silence, so the leader would wait for ever. */
  @Test
  void anAppendIsAnsweredWhenTheLogClosesBeneathIt() throws Exception {
    Future<Object> closed;
    RatisServer follower = follower();
    try (GatedDisk.Gate sync = disk.holdAt("current")) {
      Future<Long> answered = inBackground(() -> append(0, 1));
      sync.awaitArrival();
      closed = inBackground(Executors.callable(follower::close));
      assertThat(answered)
          .failsWithin(TIMING.patience())
          .withThrowableOfType(ExecutionException.class)
          .withMessageContaining("is closing its run log");
    }
    assertThat(closed).succeedsWithin(TIMING.patience());
  }
}
