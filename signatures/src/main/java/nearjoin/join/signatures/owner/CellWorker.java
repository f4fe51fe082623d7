package nearjoin.join.signatures.owner;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.join.signatures.messages.Assignment;
import nearjoin.join.signatures.messages.CellProgress;
import nearjoin.join.signatures.messages.CellStatus;
import nearjoin.join.signatures.messages.Poll;
import nearjoin.join.signatures.messages.SlowSenders;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.standby.Commits;
import nearjoin.net.transport.Arrivals;

/** A cell's thread. After a failure it goes on from the manifest, or from nothing after damage. */
final class CellWorker implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(CellWorker.class.getName());

  /** With no word from a leader for so long, the owner stops asking offices that are away. */
  private static final int LEASE_TICKS = 1500;

  private static final int LONGEST_PAUSE_TICKS = 300;

  private final SignatureContext node;
  private final Plan plan;
  private final ManifestFolder files;
  private final ComputePool cores;
  private final OwnerHeap heap;
  private final Commits commits;
  private final StatusBoard board = new StatusBoard();
  private final Thread thread;
  private volatile Mailbox mailbox = new Mailbox();
  private volatile Assignment assignment;
  private volatile long heardNanos = System.nanoTime();

  /** The reading from when the oldest open run came. */
  private volatile Map<String, Arrivals.Total> arrivedBefore;

  private volatile boolean closed;
  private int failures;

  CellWorker(
      SignatureContext node,
      Plan plan,
      Path folder,
      ComputePool cores,
      OwnerHeap heap,
      Commits commits,
      Assignment first) {
    this.commits = commits;
    this.heap = heap;
    this.node = node;
    this.plan = plan;
    this.cores = cores;
    files = new ManifestFolder(node, folder);
    assignment = first;
    arrivedBefore = node.transport().arrivals();
    commits.onCopy(() -> mailbox.post(() -> {}));
    thread = Thread.ofPlatform().daemon().name("cell " + first.cell()).start(this::work);
  }

  /** Returns false for one that amends another than the last. */
  boolean assign(Assignment next) {
    Assignment last = assignment;
    if (next.amends() != 0 && next.amends() != last.token()) {
      return false;
    }
    if (next.firstOpenRun() != last.firstOpenRun()) {
      arrivedBefore = node.transport().arrivals();
    }
    assignment = next.amends() == 0 ? next : last.amendedBy(next);
    wake();
    return true;
  }

  CellStatus answer(Poll poll) throws InterruptedException {
    if (!isLeased()) {
      wake();
    }
    heardNanos = System.nanoTime();
    requireLatest(poll);
    CellStatus status = board.answer(poll, this::slowSenders);
    requireLatest(poll);
    return status;
  }

  @Override
  public void close() {
    closed = true;
    board.close();
    thread.interrupt();
    CompletableFuture.runAsync(this::awaitEnd, Thread::startVirtualThread).join();
  }

  private SlowSenders slowSenders() {
    return SlowSenders.between(
        arrivedBefore, node.transport().arrivals(), assignment.offices().keySet());
  }

  private void requireLatest(Poll poll) {
    if (poll.isOvertakenBy(assignment.token())) {
      throw new NearjoinException(
          ErrorCode.STATE_LOST, "It has been given an outdated assignment.");
    }
  }

  private void awaitEnd() {
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void wake() {
    heardNanos = System.nanoTime();
    mailbox.post(() -> {});
  }

  private void work() {
    try {
      while (!closed) {
        try {
          runSession();
        } catch (RuntimeException | VirtualMachineError e) {
          recoverFrom(Parallel.explain(e));
        }
      }
    } catch (InterruptedException stopped) {
      // The node is closing, or no longer owns the cell.
    }
  }

  private void runSession() throws InterruptedException {
    mailbox = new Mailbox();
    ManifestFolder present = CellState.filesIn(files);
    requireNoBetterCopy(present);
    try (OwnerHeap.Share share = heap.shareOfCell();
        CellSession session =
            new CellSession(
                node,
                plan,
                files,
                cores,
                share,
                mailbox,
                board,
                commits,
                () -> assignment,
                failures > 0)) {
      long followed = 0;
      for (Assignment next = assignment; !closed && session.canFollow(next); next = assignment) {
        if (next.token() != followed) {
          session.follow(next);
          followed = next.token();
        }
        session.step();
        if (session.isAtRest()) {
          commits.noteRest();
        }
        failures = session.isDone() ? 0 : failures;
        mailbox.drain(restOf(session));
      }
    } finally {
      commits.withdraw();
    }
  }

  /** A manifest begins with its base run. */
  private void requireNoBetterCopy(ManifestFolder present) {
    OptionalLong copied = assignment.copiedBase();
    if (copied.isPresent()
        && present.summary().map(ManifestFolder.Summary::firstNumber).orElse(-1L)
            < copied.getAsLong()) {
      throw new NearjoinException(
          ErrorCode.STATE_LOST,
          "Its files of the cell are lost or old, and it awaits the standby.");
    }
  }

  private Duration restOf(CellSession session) {
    if (session.isDone() && session.isSliced()) {
      return node.ticks(CellSlices.CHECK_TICKS);
    }
    boolean works = !session.isDone() && (isLeased() || session.isDecided());
    return works ? node.ticks(1).dividedBy(4) : Duration.ofDays(1);
  }

  private void recoverFrom(NearjoinException failure) throws InterruptedException {
    if (closed) {
      return;
    }
    LOG.log(Level.WARNING, "The work on cell " + assignment.cell() + " begins again.", failure);
    board.post(
        new CellProgress(
            CellProgress.Stage.WAITING,
            0,
            String.valueOf(failure.getMessage()),
            Map.of(),
            CellProgress.STARTING.counts()));
    if (failure.code() == ErrorCode.DAMAGED) {
      try {
        files.clear();
      } catch (NearjoinException e) {
        LOG.log(Level.WARNING, e.getMessage());
      }
    }
    Thread.sleep(pauseAfter(failure.code()));
    failures++;
  }

  private Duration pauseAfter(ErrorCode failure) {
    if (failure == ErrorCode.OVER_LIMIT) {
      // The heap grows only by a restart, or when another cell lets go of its share.
      return node.ticks(LONGEST_PAUSE_TICKS);
    }
    // Room on a disk should be noticed soon, but each try fetches a batch in vain.
    int longest =
        failure == ErrorCode.DISK_FAILED
            ? Math.clamp(failures / 2, 10, LONGEST_PAUSE_TICKS)
            : LONGEST_PAUSE_TICKS;
    return new RetryPolicy(node.ticks(1).dividedBy(4), node.ticks(longest)).pause(failures);
  }

  private boolean isLeased() {
    return System.nanoTime() - heardNanos < node.ticks(LEASE_TICKS).toNanos();
  }
}
