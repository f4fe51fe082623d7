package nearjoin.join.signatures.leader;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.join.OpenRuns;
import nearjoin.join.OverlappingJoin;
import nearjoin.join.signatures.runtime.PlanCache;
import nearjoin.join.signatures.runtime.SignatureContext;
import org.jspecify.annotations.Nullable;

/** Settles the plan, and then works on the open runs. */
public final class Leader {
  private final SignatureContext node;
  private final PlanCache plans;
  private final ComputePool cores;

  /** An attempt that was told to stop may still be on its way out. */
  private final ReentrantLock attempt = new ReentrantLock();

  private final AtomicBoolean accountsOutdated = new AtomicBoolean();
  private @Nullable Accounts accounts;

  public Leader(SignatureContext node, PlanCache plans, ComputePool cores) {
    this.node = node;
    this.plans = plans;
    this.cores = cores;
  }

  public OverlappingJoin.Completed run(OpenRuns runs) throws InterruptedException {
    attempt.lockInterruptibly();
    try {
      Timeline timeline = new Timeline();
      Optional<OverlappingJoin.Completed> completed = Optional.empty();
      while (completed.isEmpty()) {
        completed = runSession(runs, timeline);
      }
      return completed.get();
    } catch (RuntimeException e) {
      // They may be the cause.
      accounts = null;
      throw e;
    } finally {
      attempt.unlock();
    }
  }

  /** The next session asks offices and owners for everything again, as a new leader does. */
  public void forgetAccounts() {
    accountsOutdated.set(true);
  }

  private Optional<OverlappingJoin.Completed> runSession(OpenRuns runs, Timeline timeline)
      throws InterruptedException {
    Layout layout = Layout.logged(runs).filter(it -> Planner.fits(it, runs.window())).orElse(null);
    if (layout == null) {
      timeline.reach(Timeline.Phase.PLAN);
      layout = new Planner(node, runs).learn();
    }
    plans.offer(layout.plan());
    OpenRuns.Window window = runs.window();
    Baseline base = Baseline.of(runs, window.settings());
    Accounts known = accountsOutdated.getAndSet(false) ? null : accounts;
    if (known == null || !known.carryOver(layout, window, base.run())) {
      known = new Accounts(layout, window, base.run());
      accounts = known;
    }
    try (LeaderSession session =
        new LeaderSession(node, runs, cores, base, layout, known, timeline, window)) {
      return session.run();
    }
  }
}
