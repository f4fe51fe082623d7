package nearjoin.join.postings;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.join.RunControl;
import nearjoin.join.postings.messages.RetryingOfficeClient;
import nearjoin.join.postings.messages.Tuning;

/** Keeps the status view told of the phase, the owners, and who holds the run up. */
final class ProgressReporter implements AutoCloseable {
  private final RunControl control;
  private final RetryingOfficeClient ownCalls;
  private final Map<Integer, String> owners = new ConcurrentHashMap<>();
  private final Map<Integer, Map<String, String>> awaitedByTask = new ConcurrentHashMap<>();
  private final Thread ticker;
  private volatile String phase = "planning";

  ProgressReporter(RunControl control, RetryingOfficeClient ownCalls, Tuning tuning) {
    this.control = control;
    this.ownCalls = ownCalls;
    this.ticker = Thread.ofVirtual().start(() -> reportRegularly(tuning));
  }

  void enter(String newPhase) {
    phase = newPhase;
    report();
  }

  void running(int task, String owner, TaskStatus.Running status) {
    owners.put(task, owner);
    awaitedByTask.put(task, status.awaited());
    enter(status.phase().isEmpty() ? phase : status.phase());
  }

  void stuck(int task, String owner, String reason) {
    awaitedByTask.put(task, Map.of(owner, reason));
    report();
  }

  void finished(int task) {
    awaitedByTask.remove(task);
    report();
  }

  @Override
  public void close() {
    ticker.interrupt();
  }

  private synchronized void report() {
    Map<String, String> awaited = new TreeMap<>(ownCalls.awaited());
    awaitedByTask.values().forEach(awaited::putAll);
    List<String> holders = owners.values().stream().distinct().sorted().toList();
    control.report(phase, holders, awaited);
  }

  private void reportRegularly(Tuning tuning) {
    try {
      while (true) {
        Thread.sleep(tuning.tick());
        report();
      }
    } catch (InterruptedException _) {
      // The pass is over.
    }
  }
}
