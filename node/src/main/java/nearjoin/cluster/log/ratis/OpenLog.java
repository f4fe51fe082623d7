package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.IOUtils;

/**
 * The parts of a started Ratis server, and waits that end with its life. A server that closes
 * leaves its writes unanswered, and the leader would wait for ever.
 */
record OpenLog(RaftServer server, RaftServer.Division division, LogStateMachine machine) {
  private static final long LOOK_AGAIN_MS = 20;

  RaftLog entries() {
    return division.getRaftLog();
  }

  Path folder() {
    return division.getRaftStorage().getStorageDir().getRoot().toPath().toAbsolutePath();
  }

  /** After a failed write, a Ratis follower stays up, but stores nothing more. */
  boolean alive() {
    return division.getInfo().isAlive() && !machine.hasLogFailed() && machine.whyHalted().isEmpty();
  }

  /** True for a moment in each election, and for good if the write of the term has failed. */
  boolean standsInUnstoredTerm() {
    try {
      return division.getInfo().isCandidate()
          && division.getRaftStorage().getMetadataFile().getMetadata().getTerm()
              < division.getInfo().getCurrentTerm();
    } catch (IOException _) {
      return true;
    }
  }

  /**
   * Ratis has no call for this. A request that names the term would do, but it would also restart
   * the election timer, and so delay a new cluster by up to two election timeouts.
   */
  void raiseTerm(long term) throws IOException {
    synchronized (division) {
      if (division.getInfo().getCurrentTerm() < term) {
        follow(term, "a new epoch");
      }
    }
  }

  /**
   * Makes a follower of a candidate or a leader. A candidate takes the lead, and a leader commits,
   * only under the same lock, so neither is under way afterwards.
   */
  void stepDown() throws IOException {
    synchronized (division) {
      DivisionInfo info = division.getInfo();
      if (info.isAlive() && (info.isCandidate() || info.isLeader())) {
        follow(info.getCurrentTerm(), "closing");
      }
    }
  }

  private void follow(long term, String reason) throws IOException {
    try {
      Method follow =
          division
              .getClass()
              .getDeclaredMethod(
                  "changeToFollowerAndPersistMetadata", long.class, boolean.class, Object.class);
      follow.setAccessible(true);
      follow.invoke(division, term, false, reason);
    } catch (ReflectiveOperationException e) {
      throw new IOException("Cannot store a new term: " + e.getCause(), e);
    }
  }

  /** This log's last entry in each epoch before that of the given one, applied or not. */
  List<LogPosition> epochEndsBefore(LogPosition last) {
    List<LogPosition> ends = new ArrayList<>();
    LogPosition before =
        machine.read(
            state -> {
              state.epochEnds().forEach((term, index) -> ends.add(new LogPosition(term, index)));
              return LogPosition.of(machine.getLastAppliedTermIndex());
            });
    long index = before.equals(LogPosition.NONE) ? 0 : before.index() + 1;
    for (; before.epoch() < last.epoch() && index <= last.index(); index++) {
      LogPosition next = LogPosition.of(entries().getTermIndex(index));
      if (next.equals(LogPosition.NONE)) {
        // Purged or replaced meanwhile. A gap would make the list wrong.
        throw new NearjoinException(
            ErrorCode.NOT_READY, server.getId() + "'s run log is changing.");
      } else if (!before.equals(LogPosition.NONE) && before.epoch() < next.epoch()) {
        ends.add(before);
      }
      before = next;
    }
    return ends;
  }

  /** Ratis syncs no folder: neither those that it makes, nor a snapshot's that it renames. */
  void syncFolders() throws IOException {
    for (String step : List.of(".", "..", "../..")) {
      machine.disk().syncFolder(folder().resolve(step).normalize());
    }
  }

  <T> T await(CompletableFuture<T> outcome) throws IOException {
    while (true) {
      try {
        return outcome.get(LOOK_AGAIN_MS, TimeUnit.MILLISECONDS);
      } catch (ExecutionException e) {
        throw IOUtils.toIOException(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      } catch (TimeoutException _) {
        requireAlive();
      }
    }
  }

  void awaitUntil(BooleanSupplier condition) throws IOException {
    while (!condition.getAsBoolean()) {
      requireAlive();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_AGAIN_MS));
    }
  }

  /** Past the limit it takes the log for failed, so that it is reopened and its sender goes on. */
  void awaitUntil(BooleanSupplier condition, Duration limit) throws IOException {
    long end = System.nanoTime() + limit.toNanos();
    awaitUntil(() -> condition.getAsBoolean() || System.nanoTime() - end > 0);
    if (!condition.getAsBoolean()) {
      IOException late = new IOException(server.getId() + "'s run log has stalled.");
      machine.notifyLogFailed(late, null);
      throw late;
    }
  }

  /** A close waits for that too, but for ever if applying an entry throws meanwhile. */
  void awaitAllApplied(Duration limit) {
    long end = System.nanoTime() + limit.toNanos();
    while (alive()
        && division.getInfo().getLastAppliedIndex() < entries().getLastCommittedIndex()
        && end - System.nanoTime() > 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_AGAIN_MS));
    }
  }

  private void requireAlive() throws IOException {
    if (!alive()) {
      throw new IOException(server.getId() + " is closing its run log.");
    }
  }
}
