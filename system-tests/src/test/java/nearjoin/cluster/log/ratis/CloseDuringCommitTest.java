package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.logging.Level;
import java.util.logging.Logger;
import nearjoin.server.node.TestCluster;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Ratis's close does not wait for a leader's thread, which then commits in a closed log. */
class CloseDuringCommitTest extends ScriptedLeader {
  private final Logger serverLog = Logger.getLogger(RaftServer.class.getName());
  private final Level usualLevel = serverLog.getLevel();
  private final Hold beforeClose = new Hold();
  private final Hold beforeCommit = new Hold();
  private final List<Throwable> uncaught = new CopyOnWriteArrayList<>();

  @AfterEach
  void releaseAll() {
    beforeClose.release();
    beforeCommit.release();
    serverLog.setFilter(null);
    serverLog.setLevel(usualLevel);
  }

  @Test
  void aLeaderCommitsNothingOnceRatisHasBegunToClose() throws Exception {
    RatisServer alone = onlyVoter();
    await("it leads", alone::leads);
    Thread closing = Thread.ofPlatform().unstarted(alone::close);
    holdAsRatisBeginsToClose(closing);
    closing.start();
    await("Ratis begins to close", beforeClose.held::isDone);

    holdNextCommit(alone);
    Future<byte[]> write = inBackground(() -> alone.write(new byte[0]));
    await("the entry is refused or stored", () -> write.isDone() || beforeCommit.held.isDone());
    beforeClose.release();
    await("the log is closed", () -> !closing.isAlive());
    beforeCommit.release();
    if (beforeCommit.held.isDone()) {
      beforeCommit.held.get().join();
    }

    assertThat(uncaught).isEmpty();
    assertThat(beforeCommit.held).isNotDone();
    assertThat(write.state()).isEqualTo(Future.State.FAILED);
  }

  private RatisServer onlyVoter() throws IOException {
    LogSetup quick = setup(folder.resolve("b"), List.of("b"), TestCluster.TIMING);
    return new RatisServer(
        "b",
        quick,
        RatisSettings.of(quick),
        link(network.join("b")),
        new LogStateMachine(disk),
        TIMING.patience());
  }

  /** Ratis's first step in a close is to log it. */
  private void holdAsRatisBeginsToClose(Thread closing) {
    serverLog.setFilter(
        line -> {
          if (Thread.currentThread().equals(closing)) {
            beforeClose.arrive();
          }
          return line.getLevel().intValue() > Level.INFO.intValue();
        });
    serverLog.setLevel(Level.INFO);
  }

  /** {@code RaftLogBase.updateCommitIndex} begins by asking for the log's write lock. */
  private void holdNextCommit(RatisServer server) throws ReflectiveOperationException {
    Object entries = ((OpenLog) field(RatisServer.class, "log").get(server)).entries();
    Field field = field(RaftLogBase.class, "lock");
    ReentrantReadWriteLock lock = (ReentrantReadWriteLock) field.get(entries);
    field.set(
        entries,
        new ReentrantReadWriteLock() {
          @Override
          public ReadLock readLock() {
            return lock.readLock();
          }

          @Override
          public WriteLock writeLock() {
            if (isWithin("updateCommitIndex")) {
              Thread.currentThread().setUncaughtExceptionHandler((_, e) -> uncaught.add(e));
              beforeCommit.arrive();
            }
            return lock.writeLock();
          }
        });
  }

  private static boolean isWithin(String method) {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals(method)));
  }

  private static Field field(Class<?> owner, String name) throws NoSuchFieldException {
    Field field = owner.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private static final class Hold {
    final CompletableFuture<Thread> held = new CompletableFuture<>();
    private final CompletableFuture<Void> released = new CompletableFuture<>();

    void arrive() {
      held.complete(Thread.currentThread());
      released.join();
    }

    void release() {
      released.complete(null);
    }
  }
}
