package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.join.Join;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.format.Scratch;

/** Settles each rule's plan, and then works on the open runs. */
public final class Leader {
  private final List<RuleSlot> slots;
  private final ComputePool cores;

  /** An attempt that was told to stop may still be on its way out. */
  private final ReentrantLock attempt = new ReentrantLock();

  private final AtomicBoolean accountsOutdated = new AtomicBoolean();

  /** By slot. */
  private final Map<Integer, Accounts> accounts = new HashMap<>();

  public Leader(List<RuleSlot> slots, ComputePool cores) {
    this.slots = slots;
    this.cores = cores;
  }

  public Join.Completed run(OpenRuns runs) throws InterruptedException {
    attempt.lockInterruptibly();
    try {
      Timeline timeline = new Timeline();
      Optional<Join.Completed> completed = Optional.empty();
      while (completed.isEmpty()) {
        completed = runSession(runs, timeline);
      }
      return completed.get();
    } catch (RuntimeException e) {
      // They may be the cause.
      dropAccounts(_ -> true);
      throw e;
    } finally {
      attempt.unlock();
    }
  }

  /** The next session asks offices and owners for everything again, as a new leader does. */
  public void forgetAccounts() {
    accountsOutdated.set(true);
  }

  /** See {@link Join#resign}. */
  public void resign() {
    if (attempt.tryLock()) {
      try {
        dropAccounts(_ -> true);
      } finally {
        attempt.unlock();
      }
    }
  }

  /** See {@link Join#notePublished}. */
  public void notePublished(long run) {
    if (attempt.tryLock()) {
      try {
        accounts.values().forEach(it -> it.notePublished(run));
      } finally {
        attempt.unlock();
      }
    }
  }

  /** Frees their disk at once. Returns whether there were any. */
  private boolean dropAccounts(Predicate<Integer> ofSlot) {
    accounts.entrySet().stream()
        .filter(it -> ofSlot.test(it.getKey()))
        .forEach(it -> it.getValue().scratch().release());
    return accounts.keySet().removeIf(ofSlot);
  }

  private Optional<Join.Completed> runSession(OpenRuns runs, Timeline timeline)
      throws InterruptedException {
    MatchSettings settings = runs.window().settings();
    List<RuleRuns> rules = RuleRuns.allOf(runs, settings);
    long startNanos = System.nanoTime();
    List<Layout> layouts = new ArrayList<>();
    for (RuleRuns rule : rules) {
      layouts.add(settle(rule, timeline, startNanos));
    }
    long liveSlots = rules.stream().mapToLong(rule -> 1L << rule.slot()).sum();
    boolean outdated = accountsOutdated.getAndSet(false);
    if (dropAccounts(slot -> outdated || (liveSlots >>> slot & 1) == 0)) {
      // An office drops a removed rule's files when it prepares, which one without writes is
      // spared.
      accounts.values().forEach(left -> left.offices.forEach(office -> office.outdated = true));
    }

    OpenRuns.Window window = runs.window();
    if (!window.settings().equals(settings)) {
      return Optional.empty();
    }
    Mailbox mailbox = new Mailbox();
    List<RuleSession> sessions = new ArrayList<>();
    for (int at = 0; at < rules.size(); at++) {
      RuleRuns rule = rules.get(at);
      Baseline base = Baseline.of(rule, rule.rule());
      Accounts known = accounts.get(rule.slot());
      if (known == null || !known.carryOver(layouts.get(at), window, base.run())) {
        dropAccounts(slot -> slot == rule.slot());
        SignatureContext node = slots.get(rule.slot()).node();
        long spareBytes = node.heap().spareBytes() / rules.size();
        known =
            new Accounts(
                layouts.get(at),
                window,
                base.run(),
                () -> new Scratch(node.disk(), node.folder(), spareBytes));
        accounts.put(rule.slot(), known);
      }
      sessions.add(
          new RuleSession(
              slots.get(rule.slot()).node(),
              rule,
              mailbox,
              base,
              layouts.get(at),
              known,
              liveSlots));
    }
    try (LeaderSession session =
        new LeaderSession(
            slots.getFirst().node(), runs, cores, mailbox, sessions, timeline, window)) {
      return session.run();
    }
  }

  private Layout settle(RuleRuns rule, Timeline timeline, long startNanos)
      throws InterruptedException {
    RuleSlot slot = slots.get(rule.slot());
    Layout layout =
        Layout.logged(rule)
            .filter(it -> Planner.fits(it, new PlanRenewal(rule), rule.window()))
            .orElse(null);
    if (layout == null) {
      timeline.reach(Timeline.Phase.PLAN);
      layout = new Planner(slot.node(), rule).learn(startNanos);
    }
    slot.plans().offer(layout.plan());
    return layout;
  }
}
