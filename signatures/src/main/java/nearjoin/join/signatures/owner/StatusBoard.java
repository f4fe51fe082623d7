package nearjoin.join.signatures.owner;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.CellProgress;
import nearjoin.join.signatures.messages.CellStatus;
import nearjoin.join.signatures.messages.Poll;
import nearjoin.join.signatures.messages.SlowSenders;
import nearjoin.join.signatures.runtime.Nonce;

/** What a cell's thread has to tell the leader, and the polls that wait for it. */
final class StatusBoard {
  private static final int ANSWER_BYTES = 4 << 20;

  /** An encoded {@link FindingsPage}. */
  record Page(long mark, byte[] bytes) {}

  /** See {@link CellStatus}. The pages follow the mark {@code start}. */
  record Report(long token, long firstUndecided, long start, List<Page> pages) {}

  private static final Report NO_REPORT = new Report(0, 0, 0, List.of());

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final Set<String> lost = new TreeSet<>();
  private boolean closed;
  private Report report = NO_REPORT;
  private CellProgress progress = CellProgress.STARTING;
  private long stamp = Nonce.next() >>> 32;

  /**
   * Both at once. A leader that saw an office no longer awaited, but not yet the pairs that it has
   * answered for, would publish an interim result that lacks them and does not say so.
   */
  void post(Report next, CellProgress nextProgress) {
    change(
        !next.equals(report),
        () -> {
          report = next;
          post(nextProgress);
        });
  }

  /** Only a change in who holds the work up is worth a message of its own. */
  void post(CellProgress next) {
    boolean urgent =
        !next.failure().equals(progress.failure())
            || !next.awaited().keySet().equals(progress.awaited().keySet());
    change(urgent, () -> progress = next);
  }

  void postLost(String office) {
    change(true, () -> lost.add(office));
  }

  /** Ends the polls that are held, since no news will come. */
  void close() {
    change(true, () -> closed = true);
  }

  /** Throws {@code STATE_LOST} once it is closed, so that the leader assigns the cell again. */
  CellStatus answer(Poll poll, Supplier<SlowSenders> slowSenders) throws InterruptedException {
    lock.lockInterruptibly();
    try {
      long left = Duration.ofMillis(poll.holdMillis()).toNanos();
      while (poll.stamp() == stamp && left > 0 && !closed) {
        left = changed.awaitNanos(left);
      }
      if (closed) {
        throw new NearjoinException(ErrorCode.STATE_LOST, "It has stopped its work on the cell.");
      }
      return statusAfter(
          poll.findings(), poll.wants(report.token()) ? report : NO_REPORT, slowSenders.get());
    } finally {
      lock.unlock();
    }
  }

  private CellStatus statusAfter(long mark, Report report, SlowSenders slowSenders) {
    List<Page> all = report.pages();
    int next = all.stream().map(Page::mark).toList().indexOf(mark) + 1;
    boolean restart = report.start() != 0 && next == 0 && mark != report.start();
    long head = restart ? report.start() : mark;
    List<byte[]> pages = new ArrayList<>();
    for (int bytes = 0; next < all.size() && bytes < ANSWER_BYTES; next++) {
      pages.add(all.get(next).bytes());
      bytes += pages.getLast().length;
      head = all.get(next).mark();
    }
    boolean whole = next == all.size();
    List<String> lostNow = List.copyOf(lost);
    lost.clear();
    return new CellStatus(
        whole ? stamp : 0,
        report.token(),
        whole ? report.firstUndecided() : 0,
        progress,
        lostNow,
        new CellStatus.Findings(restart, head, pages),
        slowSenders);
  }

  private void change(boolean urgent, Runnable action) {
    lock.lock();
    try {
      action.run();
      if (urgent) {
        stamp++;
        changed.signalAll();
      }
    } finally {
      lock.unlock();
    }
  }
}
