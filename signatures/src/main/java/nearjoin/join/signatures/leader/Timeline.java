package nearjoin.join.signatures.leader;

import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.CellProgress;
import nearjoin.join.signatures.messages.SliceReport;
import nearjoin.join.signatures.plan.Estimate;

/** What people are told of a run: its phase, who is at work, and afterwards what took the time. */
final class Timeline {
  private static final int SLOWEST_NAMED = 3;

  /** Phases overlap, so a run is said to be in the earliest that is not over. */
  enum Phase {
    CUTOFF,
    PLAN,
    SIGNATURES,
    JOIN,
    VERIFY,
    IDS,
    RESULT;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final Map<Phase, Duration> times = new EnumMap<>(Phase.class);
  private Phase phase = Phase.CUTOFF;
  private Phase booked = Phase.CUTOFF;
  private long sinceNanos = System.nanoTime();

  /** A late office takes the owners through the phases again. That is timed, but not shown. */
  Phase reach(Phase next) {
    long now = System.nanoTime();
    times.merge(booked, Duration.ofNanos(now - sinceNanos), Duration::plus);
    sinceNanos = now;
    booked = next;
    phase = next.compareTo(phase) > 0 ? next : phase;
    return phase;
  }

  /** An owner waits for offices during its work, as well as after it has decided the run. */
  static Phase phaseOf(CellProgress.Stage stage, boolean decided) {
    return switch (stage) {
      case SIGNATURES -> Phase.SIGNATURES;
      case JOIN -> Phase.JOIN;
      case VERIFY -> Phase.VERIFY;
      case WAITING -> decided ? Phase.IDS : Phase.SIGNATURES;
    };
  }

  static String detail(List<RuleSession> rules, OpenRuns.Window window, RecentNights nights) {
    String working =
        rules.stream()
            .flatMap(
                rule ->
                    IntStream.range(0, rule.accounts.cells.size())
                        .mapToObj(cell -> describe(rule, cell, window)))
            .collect(Collectors.joining());
    Estimate estimate = estimate(rules, window, nights);
    boolean first = rules.stream().anyMatch(rule -> rule.base.run() == 0);
    boolean late = first && estimate.firstRun().compareTo(window.deadline()) > 0;
    return working
        + SlowLinks.of(rules).advice().map(it -> it + " ").collect(Collectors.joining())
        + describe(estimate)
        + (late
            ? " That is past the deadline, but the work carries over to the next run. "
                + estimate.bottleneck()
            : "");
  }

  static Estimate estimate(List<RuleSession> rules, OpenRuns.Window window, RecentNights nights) {
    return rules.stream()
        .map(rule -> rule.cells.layout().estimate(window))
        .reduce(Estimate::plus)
        .map(model -> nights.usualTime().map(model::withNight).orElse(model))
        .orElseThrow();
  }

  static String describe(Estimate estimate) {
    return "A first run should take %s, and a night %s."
        .formatted(spell(estimate.firstRun()), spell(estimate.night()));
  }

  String phaseTimes() {
    return list(times.entrySet().stream());
  }

  static String slowest(Map<String, Duration> offices) {
    return list(
        offices.entrySet().stream()
            .sorted(Map.Entry.<String, Duration>comparingByValue().reversed())
            .limit(SLOWEST_NAMED));
  }

  private static String describe(RuleSession rule, int cell, OpenRuns.Window window) {
    CellProgress progress = rule.accounts.cells.get(cell).progress;
    String name = cell + (rule.rule.isEmpty() ? "" : " of " + rule.rule);
    String doing =
        switch (progress.stage()) {
          case SIGNATURES -> "is receiving";
          case JOIN -> "is joining";
          case VERIFY -> "is verifying";
          case WAITING -> "";
        };
    SliceReport slices = progress.counts().slices();
    String where = slices.isSliced() ? " on " + slices.describe() : "";
    return doing.isEmpty()
        ? ""
        : "%s %s cell %s%s: %d%%. "
            .formatted(
                rule.cells.layout().owner(cell), doing, name, where, percent(rule, cell, window));
  }

  /** An owner counts the offices that it has heard, and the small ones finish long before. */
  private static int percent(RuleSession rule, int cell, OpenRuns.Window window) {
    CellProgress progress = rule.accounts.cells.get(cell).progress;
    if (rule.base.run() != 0 || progress.stage() != CellProgress.Stage.SIGNATURES) {
      return progress.percent();
    }
    Layout layout = rule.cells.layout();
    double expected = layout.plan().share(cell) * layout.coveredAmong(Planner.records(window));
    return Math.clamp((long) (100 * progress.counts().signatures() / (1 + expected)), 0, 99);
  }

  private static String list(Stream<? extends Map.Entry<?, Duration>> times) {
    return times
        .map(it -> it.getKey() + " " + spell(it.getValue()))
        .collect(Collectors.joining(", "));
  }

  static String spell(Duration time) {
    double seconds = time.toMillis() / 1000.0;
    return seconds < 600
        ? String.format(Locale.ROOT, "%.1f s", seconds)
        : seconds < 3 * 3600
            ? time.toMinutes() + " minutes"
            : String.format(Locale.ROOT, "%.1f hours", seconds / 3600);
  }
}
