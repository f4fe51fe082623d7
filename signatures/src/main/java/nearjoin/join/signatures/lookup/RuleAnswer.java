package nearjoin.join.signatures.lookup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import nearjoin.join.CheckResult;
import org.jspecify.annotations.Nullable;

/** Gathers one record's partners under one rule. Several cells may find the same one. */
final class RuleAnswer {
  private static final Comparator<CheckResult.Partner> BEST_FIRST =
      Comparator.comparing(CheckResult.Partner::score)
          .reversed()
          .thenComparing(CheckResult.Partner::office)
          .thenComparing(CheckResult.Partner::id);

  private final String rule;
  private final NavigableSet<CheckResult.Partner> partners = new TreeSet<>(BEST_FIRST);
  private final Map<String, CheckResult.Missing> offices = new TreeMap<>();
  private final List<CheckResult.Missing> cells = new ArrayList<>();
  private boolean cut;
  private CheckResult.@Nullable Skipped skipped;

  RuleAnswer(String rule) {
    this.rule = rule;
  }

  synchronized void add(String office, List<Scored> found) {
    found.forEach(it -> partners.add(new CheckResult.Partner(office, it.id(), it.score(), rule)));
    while (partners.size() > CheckResult.MOST_PARTNERS) {
      partners.removeLast();
      cut = true;
    }
  }

  synchronized void missOffice(String office, String reason) {
    offices.putIfAbsent(office, new CheckResult.Missing(rule, office, null, reason));
  }

  /** Null stands for all. */
  synchronized void missCell(@Nullable Integer cell, String reason) {
    cells.add(new CheckResult.Missing(rule, null, cell, reason));
  }

  synchronized void skip(String reason) {
    skipped = new CheckResult.Skipped(rule, reason);
  }

  synchronized void cutIf(boolean stoppedEarly) {
    cut |= stoppedEarly;
  }

  /** With the best partner first. */
  synchronized CheckResult.Answer finish() {
    return new CheckResult.Answer(
        List.copyOf(partners),
        cut,
        Stream.concat(cells.stream(), offices.values().stream()).toList(),
        skipped == null,
        skipped == null ? List.of() : List.of(skipped));
  }
}
