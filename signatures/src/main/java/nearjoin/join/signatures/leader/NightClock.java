package nearjoin.join.signatures.leader;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.CellProgress;

/** Times the newest run for {@link RecentNights}, unless it has no changes or resends a cell. */
final class NightClock {
  private final RecentNights nights;
  private final List<RuleSession> rules;
  private final Map<String, OpenRuns.BaseCutoff> base;
  private long run;
  private long beganNanos = System.nanoTime();
  private boolean running;

  NightClock(OpenRuns runs, RecentNights nights, List<RuleSession> rules, OpenRuns.Window window) {
    this.nights = nights;
    this.rules = rules;
    base = runs.base().map(OpenRuns.Base::cutoffs).orElse(Map.of());
    run = window.runs().getLast().number();
    running = true;
  }

  /** Takes whether all is done that can be done for now. */
  void see(OpenRuns.Window window, boolean done) throws InterruptedException {
    OpenRuns.Run newest = window.runs().getLast();
    if (newest.number() != run) {
      run = newest.number();
      beganNanos = System.nanoTime();
      running = true;
    } else if (running && done) {
      running = false;
      note(newest, Duration.ofNanos(System.nanoTime() - beganNanos));
    }
  }

  private void note(OpenRuns.Run newest, Duration time) throws InterruptedException {
    long written = 0;
    for (var cutoff : newest.cutoffs().entrySet()) {
      OpenRuns.BaseCutoff before = base.get(cutoff.getKey());
      written += cutoff.getValue().sequence() - (before == null ? 0 : before.survived());
    }
    List<CellProgress.Counts> counts =
        rules.stream()
            .flatMap(rule -> rule.accounts.cells.stream())
            .map(cell -> cell.progress.counts())
            .toList();
    if (written > 0
        && rules.stream().allMatch(rule -> rule.base.run() != 0)
        && counts.stream().noneMatch(it -> it.resent().signatures() > 0)) {
      long crowded = counts.stream().mapToLong(CellProgress.Counts::crowded).sum();
      nights.note(run, new RecentNights.Night(time.toMillis(), written, crowded));
    }
  }
}
