package nearjoin.history;

import static nearjoin.history.Pair.idOf;
import static nearjoin.history.Pair.officeOf;
import static nearjoin.history.Violation.Kind.WRONG_CUTOFF;
import static nearjoin.history.Violation.Kind.WRONG_INTERIM;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Holds one interim result against docs/runs.md and the coordinator package's comment. */
final class InterimChecker {
  private final History history;
  private final InterimReading interim;
  private final History.Request request;
  private final Map<String, Long> baseCutoffs;
  private final Map<String, Map<String, Edit>> atCutoffs = new TreeMap<>();
  private final List<Violation> violations = new ArrayList<>();

  private InterimChecker(History history, InterimReading interim, Map<String, Long> baseCutoffs) {
    this.history = history;
    this.interim = interim;
    this.baseCutoffs = baseCutoffs;
    request = history.requests.get(interim.run());
    request
        .members()
        .forEach(office -> atCutoffs.put(office, history.live(office, cutoff(office))));
  }

  static List<Violation> check(History history, InterimReading interim) {
    Map<String, Long> baseCutoffs =
        history.outcomes.stream()
            .filter(run -> run.run() == interim.base())
            .map(RunFacts::cutoffs)
            .findFirst()
            .orElse(Map.of());
    InterimChecker checker = new InterimChecker(history, interim, baseCutoffs);
    checker.checkCutoffs();
    checker.checkPairs();
    return checker.violations;
  }

  private void checkCutoffs() {
    for (String office : request.members()) {
      if (!interim.lackingOffices().contains(office)
          && cutoff(office) < request.acknowledged().getOrDefault(office, 0L)) {
        report(WRONG_CUTOFF, "omits writes of " + office + ", and does not say so");
      }
    }
  }

  private void checkPairs() {
    Set<Pair> right = new HashSet<>(BruteForce.pairs(atCutoffs, request));
    Set<Pair> found = new HashSet<>(interim.pairs());
    Set<Pair> seen = new HashSet<>();
    reportAny("repeats", interim.pairs().stream().filter(pair -> !seen.add(pair.withoutScore())));
    reportAny(
        "has the false pairs",
        found.stream().filter(pair -> !right.contains(pair) && !wasTrueForAbsentOffice(pair)));
    List<Pair> missing = right.stream().filter(Predicate.not(found::contains)).toList();
    if (interim.lackingOwners().isEmpty()) {
      reportAny(
          "does not own up to lacking",
          missing.stream().filter(pair -> !lacks(pair.first()) && !lacks(pair.second())));
      reportAny(
          "has lost the published pairs of corrected records",
          missing.stream()
              .filter(pair -> !carriesOver(pair.first()) || !carriesOver(pair.second()))
              .filter(pair -> !seen.contains(pair.withoutScore()) && alwaysMatched(pair)));
    }
    reportAny(
        "has lost the published pairs",
        missing.stream().filter(pair -> carriesOver(pair.first()) && carriesOver(pair.second())));
  }

  /** One end is as of an absent office's cutoff, and the other as of any time since the base. */
  private boolean wasTrueForAbsentOffice(Pair pair) {
    return (lacks(pair.first()) && matchedSinceBase(pair, pair.first(), pair.second()))
        || (lacks(pair.second()) && matchedSinceBase(pair, pair.second(), pair.first()));
  }

  /** Then it is a pair whichever run since the base the result has it as of. */
  private boolean alwaysMatched(Pair pair) {
    return lasts(pair.first())
        && lasts(pair.second())
        && versionsSinceBase(pair.first()).stream()
            .allMatch(
                one ->
                    versionsSinceBase(pair.second()).stream()
                        .allMatch(other -> match(pair, one, other)));
  }

  private boolean match(Pair pair, Edit first, Edit second) {
    Map<String, Map<String, Edit>> two =
        Map.of(
            officeOf(pair.first()), Map.of(first.id(), first),
            officeOf(pair.second()), Map.of(second.id(), second));
    return BruteForce.pairs(two, request).stream()
        .anyMatch(it -> it.withoutScore().equals(pair.withoutScore()));
  }

  /** Whether the base has the record, and it was neither deleted nor erased since. */
  private boolean lasts(String name) {
    return atBase(name).findAny().isPresent()
        && !history.interims.get(interim).contains(name)
        && editsSinceBase(name).noneMatch(Edit::deletes);
  }

  private boolean matchedSinceBase(Pair pair, String absent, String other) {
    Edit fixed = atCutoffs.get(officeOf(absent)).get(idOf(absent));
    return fixed != null
        && versionsSinceBase(other).stream()
            .map(
                version ->
                    Map.of(
                        officeOf(absent), Map.of(fixed.id(), fixed),
                        officeOf(other), Map.of(version.id(), version)))
            .anyMatch(two -> BruteForce.pairs(two, request).contains(pair));
  }

  /** An erased record leaves every result, whichever cutoff it has its office as of. */
  private boolean carriesOver(String name) {
    return !history.interims.get(interim).contains(name)
        && versionsSinceBase(name).equals(atBase(name).toList());
  }

  private List<Edit> versionsSinceBase(String name) {
    return Stream.concat(atBase(name), editsSinceBase(name).filter(edit -> !edit.deletes()))
        .toList();
  }

  private Stream<Edit> editsSinceBase(String name) {
    String office = officeOf(name);
    long from = Math.min(baseCutoffs.getOrDefault(office, 0L), cutoff(office));
    return history.sent.get(office).subList((int) from, (int) cutoff(office)).stream()
        .filter(edit -> edit.id().equals(idOf(name)));
  }

  private Stream<Edit> atBase(String name) {
    String office = officeOf(name);
    return Stream.of(history.live(office, baseCutoffs.getOrDefault(office, 0L)).get(idOf(name)))
        .filter(Objects::nonNull);
  }

  private boolean lacks(String name) {
    return interim.lackingOffices().contains(officeOf(name));
  }

  private long cutoff(String office) {
    return interim.cutoffs().getOrDefault(office, 0L);
  }

  private void reportAny(String fault, Stream<Pair> pairs) {
    List<Pair> examples = pairs.limit(Checker.EXAMPLES).toList();
    if (!examples.isEmpty()) {
      report(WRONG_INTERIM, fault + " " + examples);
    }
  }

  private void report(Violation.Kind kind, String fault) {
    violations.add(
        new Violation(
            kind,
            "the interim result of run %d on %d, at %s, without %s and the cells of %s, %s"
                .formatted(
                    interim.run(),
                    interim.base(),
                    interim.cutoffs(),
                    interim.lackingOffices(),
                    interim.lackingOwners(),
                    fault)));
  }
}
