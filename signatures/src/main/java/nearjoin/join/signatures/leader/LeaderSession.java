package nearjoin.join.signatures.leader;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Predicate;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.join.Join;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.results.ResultDelta;

/**
 * Works on the open runs under the same plans and offices, until one is complete under all rules.
 */
final class LeaderSession implements AutoCloseable {
  /** Owners do not wait for an office whose cutoff comes this long after the last. */
  private static final int CUTOFF_GAP_TICKS = 2;

  private final SignatureContext node;
  private final OpenRuns runs;
  private final ComputePool cores;
  private final Mailbox mailbox;
  private final List<RuleSession> rules;
  private final Timeline timeline;
  private final InterimOffers interims;
  private final HeapBudget budget;
  private final RecentNights nights;
  private final NightClock clock;
  private OpenRuns.Window window;
  private long cutoffNanos = System.nanoTime();

  LeaderSession(
      SignatureContext node,
      OpenRuns runs,
      ComputePool cores,
      Mailbox mailbox,
      List<RuleSession> rules,
      Timeline timeline,
      OpenRuns.Window window) {
    this.node = node;
    this.runs = runs;
    this.cores = cores;
    this.mailbox = mailbox;
    this.rules = rules;
    this.timeline = timeline;
    this.window = window;
    budget = new HeapBudget(node.heap());
    rules.forEach(rule -> rule.accounts.budget = budget);
    nights =
        new RecentNights(
            runs, rules.stream().mapToLong(it -> it.cells.layout().plan().digest()).sum());
    clock = new NightClock(runs, nights, rules, window);
    interims = new InterimOffers(node, runs, cores, rules);
  }

  /** Empty if the offices have changed, or the records have outgrown a plan. */
  Optional<Join.Completed> run() throws InterruptedException {
    while (readWindow()) {
      budget.require(rules.stream().mapToLong(rule -> rule.accounts.heapBytes()).sum());
      boolean amending = amend();
      rules.forEach(rule -> rule.askOffices(window, amending));
      boolean more = amending || !all(rule -> rule.statements.isQuiet()) || areCutoffsComing();
      for (RuleSession rule : rules) {
        rule.cells.follow(window, rule.base, rule.coveredCuts, more);
      }
      boolean ownersRest = !more && all(rule -> rule.cells.areAtRest());
      if (ownersRest) {
        for (RuleSession rule : rules) {
          rule.idFetcher.ask(window, rule.covered, cores);
        }
      }
      OptionalInt complete = completeRun();
      boolean named = ownersRest && all(rule -> rule.idFetcher.isAtRest());
      clock.see(window, named || complete.orElse(-1) == window.runs().size() - 1);
      if (complete.isPresent()) {
        return Optional.of(complete(complete.getAsInt()));
      }
      boolean preparing = !all(rule -> !rule.statements.isWorking());
      report(preparing, more);
      interims.offerIfDue(window, named);
      mailbox.drain(node.ticks(1).dividedBy(named && !preparing ? 2 : 10));
    }
    return Optional.empty();
  }

  @Override
  public void close() {
    rules.forEach(RuleSession::close);
  }

  private boolean all(Predicate<RuleSession> test) {
    return rules.stream().allMatch(test);
  }

  /** Returns whether the plan of any rule may be about to be amended. */
  private boolean amend() throws InterruptedException {
    boolean any = false;
    for (RuleSession rule : rules) {
      any |= rule.amend(window, areCutoffsComing());
    }
    return any;
  }

  private boolean readWindow() {
    OpenRuns.Window now = runs.window();
    if (!now.offices().equals(window.offices())
        || !now.settings().equals(window.settings())
        || !all(rule -> rule.fits(now))) {
      return false;
    }
    if (now.runs().getLast().cutoffs().size() != window.runs().getLast().cutoffs().size()) {
      cutoffNanos = System.nanoTime();
    }
    window = now;
    return true;
  }

  private boolean areCutoffsComing() {
    int logged = window.runs().getLast().cutoffs().size();
    return logged == 0
        || (logged < window.offices().size()
            && System.nanoTime() - cutoffNanos < node.ticks(CUTOFF_GAP_TICKS).toNanos());
  }

  /**
   * The index of the run to publish: the newest that is complete. That fails those before it, so it
   * never comes after one that was asked for by hand.
   */
  private OptionalInt completeRun() {
    OptionalInt newest = OptionalInt.empty();
    for (int i = 0; i < window.runs().size(); i++) {
      if (isComplete(i) && !runs.isHeld(window.runs().get(i).number())) {
        newest = OptionalInt.of(i);
      }
      if (!window.runs().get(i).scheduled()) {
        break;
      }
    }
    return newest;
  }

  private boolean isComplete(int index) {
    return all(rule -> rule.isComplete(window.runs().get(index).number(), index));
  }

  private Join.Completed complete(int index) throws InterruptedException {
    long run = window.runs().get(index).number();
    runs.report(
        new OpenRuns.Status(
            timeline.reach(Timeline.Phase.RESULT).toString(), "", owners(), Map.of()));
    Map<String, ResultDelta> deltas =
        runs.onOwnDisk(
            () ->
                cores.compute(() -> RuleSession.byRule(rules, rule -> rule.completeDelta(index))));
    byte[] checkpoint =
        PublishedState.encode(rules.stream().map(rule -> rule.stateAt(run)).toList());
    Map<String, String> notes = RunNotes.of(rules, run, window, timeline, nights);
    rules.forEach(rule -> rule.accounts.noteCompleted(run, window));
    return new Join.Completed(run, new Join.Outcome(deltas, checkpoint, notes));
  }

  private void report(boolean preparing, boolean more) {
    Map<String, String> awaited = new TreeMap<>();
    for (RuleSession rule : rules) {
      awaited.putAll(rule.idFetcher.awaited());
      awaited.putAll(rule.cells.awaited());
      awaited.putAll(rule.statements.awaited());
    }
    long run = window.runs().getFirst().number();
    Timeline.Phase earliest =
        rules.stream()
            .flatMap(rule -> rule.accounts.cells.stream())
            .map(
                cell ->
                    Timeline.phaseOf(cell.progress.stage(), cell.firstUndecided() > run && !more))
            .min(Comparator.naturalOrder())
            .orElseThrow();
    int cutoffs = window.runs().getLast().cutoffs().size();
    Timeline.Phase phase =
        timeline.reach(
            cutoffs == 0
                ? Timeline.Phase.CUTOFF
                : preparing ? Timeline.Phase.SIGNATURES : earliest);
    runs.report(
        new OpenRuns.Status(
            phase.toString(), Timeline.detail(rules, window, nights), owners(), awaited));
  }

  private List<String> owners() {
    return rules.stream()
        .flatMap(rule -> rule.cells.layout().ownerNames().stream())
        .distinct()
        .toList();
  }
}
