package nearjoin.join.signatures.leader;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.CellProgress;
import nearjoin.join.signatures.messages.SliceReport;

/** The facts about a complete run's work that go into its report, summed over the rules. */
final class RunNotes {
  private RunNotes() {}

  static Map<String, String> of(
      List<RuleSession> rules,
      long run,
      OpenRuns.Window window,
      Timeline timeline,
      RecentNights nights) {
    Map<String, String> notes = new TreeMap<>();
    Set<String> modes =
        rules.stream().map(rule -> new RunMode(rule, window).of(run)).collect(Collectors.toSet());
    notes.put(
        "mode",
        modes.size() == 1
            ? modes.iterator().next()
            : rules.stream()
                .map(rule -> rule.rule + ": " + new RunMode(rule, window).of(run))
                .collect(Collectors.joining("; ")));
    long afresh =
        rules.stream()
            .filter(rule -> rule.base.run() != 0)
            .flatMap(rule -> rule.accounts.offices.stream().filter(it -> it.isAfresh(rule.base)))
            .map(it -> it.office)
            .distinct()
            .count();
    if (afresh > 0) {
      notes.put("offices_afresh", String.valueOf(afresh));
    }
    List<CellProgress.Counts> counts =
        rules.stream()
            .flatMap(rule -> rule.accounts.cells.stream())
            .map(cell -> cell.progress.counts())
            .toList();
    LongSummaryStatistics signatures =
        counts.stream().mapToLong(CellProgress.Counts::signatures).summaryStatistics();
    long resent = counts.stream().mapToLong(it -> it.resent().signatures()).sum();
    if (resent > 0) {
      notes.put("signatures_resent", String.valueOf(resent));
    }
    List<String> slices =
        counts.stream()
            .map(CellProgress.Counts::slices)
            .filter(SliceReport::isSliced)
            .map(SliceReport::describe)
            .distinct()
            .toList();
    if (!slices.isEmpty()) {
      notes.put("slices", String.join("; ", slices));
    }
    long moved =
        rules.stream()
            .mapToLong(
                it ->
                    it.amendments.orderAt(run).count()
                        - it.amendments.orderAt(it.base.run()).count())
            .sum();
    if (moved > 0) {
      notes.put("words_moved", String.valueOf(moved));
    }
    notes.put("cells", String.valueOf(counts.size()));
    notes.put("signatures", String.valueOf(signatures.getSum()));
    notes.put("largest_cell", String.valueOf(signatures.getMax()));
    notes.put(
        "candidates",
        String.valueOf(counts.stream().mapToLong(CellProgress.Counts::candidates).sum()));
    notes.put(
        "crowded", String.valueOf(counts.stream().mapToLong(CellProgress.Counts::crowded).sum()));
    notes.put("estimate", Timeline.describe(Timeline.estimate(rules, window, nights)));
    SlowLinks links = SlowLinks.of(rules);
    Stream.concat(
            Stream.concat(links.advice(), nights.warning().stream()),
            rules.stream().flatMap(it -> it.renewal.notice(it.cells.layout(), window).stream()))
        .distinct()
        .forEach(it -> notes.merge("advice", it, (before, next) -> before + " " + next));
    timeline.reach(Timeline.Phase.RESULT);
    notes.put("phase_times", timeline.phaseTimes());
    Map<String, Duration> times = new HashMap<>();
    rules.forEach(
        rule ->
            rule.statements
                .times()
                .forEach(
                    (office, time) ->
                        times.merge(office, time, BinaryOperator.maxBy(Duration::compareTo))));
    links.times().forEach((office, time) -> times.merge(office, time, Duration::plus));
    notes.put("slowest_offices", Timeline.slowest(times));
    return notes;
  }
}
