package nearjoin.cluster.log;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.config.Timing;
import org.jspecify.annotations.Nullable;

/** A step that a background thread repeats until it is closed. Failures only delay it. */
public final class BackgroundTask implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(BackgroundTask.class.getName());

  private final Thread thread;
  private final Semaphore wakeUps = new Semaphore(0);
  private volatile @Nullable String lastError;

  /** One turn of the task. */
  public interface Step {
    /** Returns whether nothing is left to do until the task is woken. */
    boolean take() throws InterruptedException;
  }

  public BackgroundTask(String name, Timing timing, Step step) {
    thread = Thread.ofVirtual().name(name).unstarted(() -> repeat(step, timing));
  }

  public void start() {
    thread.start();
  }

  /** Has the step taken again, if it had nothing left to do. */
  public void wake() {
    wakeUps.release();
  }

  /** For the step itself: rests for so long, or until the task is woken. */
  public void rest(Duration time) throws InterruptedException {
    var _ = wakeUps.tryAcquire(time.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Why the last step failed, if it did. */
  public @Nullable String lastError() {
    return lastError;
  }

  @Override
  public void close() {
    stop(thread);
  }

  /** Interrupts a thread and waits for its end, even if the caller is interrupted too. */
  public static void stop(Thread thread) {
    boolean interrupted = false;
    while (thread.isAlive()) {
      // Again and again, because a library may swallow an interrupt.
      thread.interrupt();
      try {
        thread.join(100);
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void repeat(Step step, Timing timing) {
    try {
      int failures = 0;
      while (true) {
        wakeUps.drainPermits();
        boolean done = tryOnce(step);
        failures = lastError == null ? 0 : failures + 1;
        Thread.sleep(new RetryPolicy(timing.pause(), timing.election()).pause(failures));
        // After the pause, since a write may be waiting for the step that it has woken.
        if (done) {
          wakeUps.acquire();
        }
      }
    } catch (InterruptedException e) {
      // Closed.
    }
  }

  private boolean tryOnce(Step step) throws InterruptedException {
    try {
      boolean done = step.take();
      lastError = null;
      return done;
    } catch (LinkageError e) {
      // A class that has failed to load never will. A node ends on this, and is started again.
      throw e;
    } catch (RuntimeException | Error e) {
      String message = e instanceof NearjoinException ? e.getMessage() : e.toString();
      if (message != null && !message.equals(lastError)) {
        Throwable unexpected = e instanceof NearjoinException ? null : e;
        LOG.log(Level.INFO, Thread.currentThread().getName() + ": " + message, unexpected);
      }
      lastError = message;
      return false;
    }
  }
}
