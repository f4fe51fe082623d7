package nearjoin.records.store;

import java.util.concurrent.Semaphore;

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

  boolean compactIfWorthwhile(Position horizon) {
    turn.acquireUninterruptibly();
    try {
      return !closed && compact(horizon);
    } finally {
      turn.release();
    }
  }

  /** Cancels a compaction, and waits until it has let go of the files. */
  @Override
  public void close() {
    closed = true;
    turn.acquireUninterruptibly();
    turn.release();
  }

  private boolean compact(Position horizon) {
    // An unfinished swap still needs the pending files, which a new compaction would overwrite.
    Worker.await(writerThread.start(writer::settle));
    if (!Compaction.isWorthwhile(writer.log().index(), horizon)) {
      return false;
    }
    try (LogReader old = writer.openReader();
        Compaction compaction = new Compaction(old, () -> closed)) {
      compaction.copyLiveAt(horizon);
      compaction.catchUp();
      Worker.await(writerThread.start(() -> writer.swapIn(compaction.catchUp())));
      return true;
    } catch (RuntimeException e) {
      Worker.await(writerThread.start(this::freeDiskSpace));
      throw e;
    }
  }

  private void freeDiskSpace() {
    writer.settle();
    StoreFolders folders = writer.log().folders();
    folders.delete(folders.pendingLogs());
  }
}
