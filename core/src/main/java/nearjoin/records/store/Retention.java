package nearjoin.records.store;

import java.time.Instant;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Runs one {@link Compaction} at a time, and holds writes up only for its last few blocks. */
final class Retention implements AutoCloseable {
  private final Worker writerThread;
  private final LogWriter writer;
  private final Semaphore turn = new Semaphore(1);
  private volatile boolean closed;

  Retention(Worker writerThread, LogWriter writer) {
    this.writerThread = writerThread;
    this.writer = writer;
  }

  boolean compactIfWorthwhile(Position horizon, Instant now) {
    return inTurn(
        () -> {
          boolean worthwhile = !closed && Compaction.isWorthwhile(writer.log(), horizon, now);
          if (worthwhile) {
            rewrite(
                horizon.sequence(),
                UnaryOperator.identity(),
                compaction -> compaction.copyLiveAt(horizon));
            new OverdueClock(writer.log().folders()).stop();
          }
          return worthwhile;
        });
  }

  /** It keeps every version, so it need not wait for the horizon to move. */
  void dropStaleTouchesIfWorthwhile() {
    var _ =
        inTurn(
            () -> {
              boolean worthwhile =
                  !closed && Compaction.isWorthwhileForTouches(writer.log().index());
              if (worthwhile) {
                rewrite(0, UnaryOperator.identity(), _ -> {});
              }
              return worthwhile;
            });
  }

  /** Returns how many versions it blanked. */
  long erase(Erasure erasure) {
    return inTurn(
        () -> {
          long versions;
          try (LogReader reader = writer.openReader()) {
            versions = erasure.countIn(reader);
          }
          if (versions > 0) {
            rewrite(0, erasure, _ -> {});
          }
          // A power cut must not bring back the files that were deleted.
          writer.log().folders().syncFolders();
          return versions;
        });
  }

  /** Cancels a compaction, and waits until it has let go of the files. */
  @Override
  public void close() {
    closed = true;
    turn.acquireUninterruptibly();
    turn.release();
  }

  private <T> T inTurn(Supplier<T> work) {
    turn.acquireUninterruptibly();
    try {
      if (!closed) {
        // An unfinished swap still needs the pending files, which a new compaction would overwrite.
        Worker.await(writerThread.start(writer::settle));
      }
      return work.get();
    } finally {
      turn.release();
    }
  }

  private void rewrite(
      long horizon, UnaryOperator<Version> change, Consumer<Compaction> beginning) {
    try (LogReader old = writer.openReader();
        Compaction compaction = new Compaction(old, horizon, change, () -> closed)) {
      beginning.accept(compaction);
      compaction.catchUp();
      Worker.await(writerThread.start(() -> writer.swapIn(compaction.finish())));
    } catch (RuntimeException e) {
      Worker.await(writerThread.start(this::freeDiskSpace));
      throw e;
    }
    // Its first reader tells the index that the new generation has taken over.
    writer.openReader().close();
  }

  private void freeDiskSpace() {
    writer.settle();
    StoreFolders folders = writer.log().folders();
    folders.delete(folders.pendingLogs());
  }
}
