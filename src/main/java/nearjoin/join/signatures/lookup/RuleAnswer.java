package nearjoin.join.signatures.lookup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import nearjoin.join.CheckResult;
import org.jspecify.annotations.Nullable;

/** Gathers one record's partners under one rule. Several cells may find the same one. */
final class RuleAnswer {
  private final String rule;
  private final Set<CheckResult.Partner> partners = new HashSet<>();
  private final Map<String, CheckResult.Missing> offices = new TreeMap<>();
  private final List<CheckResult.Missing> cells = new ArrayList<>();
  private boolean cut;
  private CheckResult.@Nullable Skipped skipped;

  RuleAnswer(String rule) {
    this.rule = rule;
  }

  synchronized void add(String office, List<Scored> found) {
    found.forEach(it -> partners.add(new CheckResult.Partner(office, it.id(), it.score(), rule)));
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

  /** In the rules' order, and under each with the best partner first. */
  static CheckResult.Answer combine(List<RuleAnswer> rules) {
    Comparator<CheckResult.Partner> bestFirst =
        Comparator.comparing(CheckResult.Partner::score)
            .reversed()
            .thenComparing(CheckResult.Partner::office)
            .thenComparing(CheckResult.Partner::id);
    return new CheckResult.Answer(
        rules.stream()
            .flatMap(it -> it.partners.stream().sorted(bestFirst).limit(CheckResult.MOST_PARTNERS))
            .toList(),
        rules.stream().anyMatch(it -> it.cut || it.partners.size() > CheckResult.MOST_PARTNERS),
        rules.stream()
            .flatMap(it -> Stream.concat(it.cells.stream(), it.offices.values().stream()))
            .toList(),
        rules.stream().anyMatch(it -> it.skipped == null),
        rules.stream().flatMap(it -> Stream.ofNullable(it.skipped)).toList());
  }
}
