package nearjoin.join.signatures.standby;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Optional;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/** Keeps one standby up with a head, on a thread of its own. */
final class Sender implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Sender.class.getName());

  /** A commit that no other follows for so long is the one before a join. */
  private static final int LASTING_TICKS = 2;

  /** A third of what a row takes on the wire. */
  private static final int MANIFEST_BYTES_PER_ROW = 5;

  final Transfer.Target target;

  private final Commits commits;
  private final Thread thread;
  private volatile Transfer.@Nullable Held sent;
  private volatile String failure = "";

  Sender(Transfer.Target target, Commits commits) {
    this.target = target;
    this.commits = commits;
    thread = Thread.ofVirtual().name("copy to " + target.standby()).start(this::work);
  }

  /** Whether the standby has had a whole copy, and the last try did not fail. */
  boolean isFollowed() {
    return sent != null && failure.isEmpty();
  }

  /** Why the last try failed, or empty. */
  String failure() {
    return failure;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void work() {
    try {
      long workedNanos = System.nanoTime();
      for (int failures = 0; ; ) {
        Commits.Latest due = awaitDue();
        workedNanos = failures == 0 ? System.nanoTime() : workedNanos;
        try {
          send(due);
          failures = 0;
        } catch (RuntimeException | VirtualMachineError e) {
          NearjoinException cause = Parallel.explain(e);
          sent = Optional.ofNullable(sent).map(Transfer.Held::inDoubt).orElse(null);
          // A later commit deletes files, which is no failure.
          if (cause.code() != ErrorCode.DAMAGED || !isReplaced(due)) {
            note(cause);
            Duration absence = Duration.ofNanos(System.nanoTime() - workedNanos);
            Thread.sleep(target.node().timing().pauseForAbsent(cause, failures++, absence));
            target.allowance().awaitSome();
          }
        }
      }
    } catch (InterruptedException stopped) {
      // The cell has other hubs now, or the node is closing.
    } finally {
      commits.noteLapse(this);
    }
  }

  /** A manifest costs bytes, so one in the midst of the work must bring rows that are worth it. */
  private Commits.Latest awaitDue() throws InterruptedException {
    Committed last = Optional.ofNullable(sent).map(Transfer.Held::state).orElse(null);
    long copied = last == null ? 0 : last.signatures();
    while (true) {
      Commits.Latest next =
          commits.await(
              it ->
                  !it.state().equals(last)
                      && (it.atRest() || it.urgent() || it.state().signatures() != copied));
      if (next.atRest()
          || next.urgent()
          || next.state().signatures() - copied
              >= next.state().manifest().bytes() / MANIFEST_BYTES_PER_ROW
          || commits.lasts(next, target.node().ticks(LASTING_TICKS))) {
        return next;
      }
    }
  }

  private void send(Commits.Latest due) throws InterruptedException {
    byte[] manifest = due.folder().content(due.state().manifest()).orElse(null);
    if (manifest == null) {
      // The head has replaced it.
      var _ = commits.await(it -> !it.state().equals(due.state()));
    } else if (new Transfer(target, due).run(manifest, Optional.ofNullable(sent))) {
      sent = Transfer.Held.of(due.state(), manifest);
      commits.noteCopy(this, due);
    } else {
      commits.noteLapse(this);
      var _ = commits.await(Commits.Latest::atRest);
    }
    failure = "";
  }

  /** By the disk, since a commit replaces the manifest and deletes files before it is announced. */
  private static boolean isReplaced(Commits.Latest commit) {
    try {
      return commit.folder().content(commit.state().manifest()).isEmpty();
    } catch (NearjoinException unreadable) {
      return false;
    }
  }

  private void note(NearjoinException cause) {
    commits.noteLapse(this);
    if (failure.isEmpty() && !Thread.currentThread().isInterrupted()) {
      LOG.log(
          Level.INFO, "The copy on {0} falls behind. {1}", target.standby(), cause.getMessage());
    }
    failure = String.valueOf(cause.getMessage());
  }
}
