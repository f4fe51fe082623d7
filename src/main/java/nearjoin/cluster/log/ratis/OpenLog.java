package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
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

  private void requireAlive() throws IOException {
    if (!alive()) {
      throw new IOException(server.getId() + " is closing its run log.");
    }
  }
}
