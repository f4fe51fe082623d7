package nearjoin.history;

import static nearjoin.history.Violation.Kind.LOST_VERDICT;
import static nearjoin.history.Violation.Kind.NOT_ERASED;
import static nearjoin.history.Violation.Kind.WRONG_VERDICT;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.history.VerdictRecord.Read;

/**
 * Holds the verdicts against docs/review.md. Two records have one list of notes under all rules. It
 * only grows, and a conditional write comes straight after what its auditor saw. A run shows a
 * verdict only on the tokens that were judged, and the last one wherever it has those, unless it
 * says that an office has yet to tell.
 */
final class VerdictChecker {
  private record Cutoff(long run, String office) {}

  private final History history;
  private final VerdictRecord verdicts;
  private final Map<Cutoff, Map<String, Edit>> live = new HashMap<>();
  private final List<Violation> violations = new ArrayList<>();

  VerdictChecker(History history) {
    this.history = history;
    verdicts = history.verdicts;
  }

  List<Violation> check() {
    verdicts.acknowledged.forEach(this::checkWrite);
    for (Read read : verdicts.reads) {
      checkNotes(read);
      checkShown(read);
    }
    return violations;
  }

  private void checkWrite(List<String> notes) {
    Pair pair = verdicts.writes.get(notes.getLast()).pair();
    if (!startsWith(verdicts.known(pair), notes, pair.hasAnyOf(history.erased().perhaps()))) {
      violations.add(
          new Violation(LOST_VERDICT, pair + " had " + notes + ", then " + verdicts.known(pair)));
    }
  }

  private void checkNotes(Read read) {
    List<String> notes = read.standing().notes();
    List<String> legible = notes.stream().filter(it -> !it.isEmpty()).toList();
    boolean mayBeErased = read.pair().hasAnyOf(read.erased().perhaps());
    if (!startsWith(notes, read.knownBefore(), mayBeErased)
        || (!mayBeErased && legible.size() < notes.size())) {
      report(LOST_VERDICT, read, "after " + read.knownBefore() + " were known");
    } else if (Set.copyOf(legible).size() < legible.size()
        || !legible.stream().allMatch(it -> wasSent(it, read.pair()))) {
      report(WRONG_VERDICT, read, "which is not what was sent");
    } else if (!legible.isEmpty() && read.pair().hasAnyOf(read.erased().surely())) {
      report(NOT_ERASED, read, "after the erasure");
    }
  }

  private void checkShown(Read read) {
    Optional<String> shown = read.standing().shown().filter(it -> !it.isEmpty());
    if (shown.isPresent()
        && !(wasSent(shown.get(), read.pair()) && hasSameTokens(shown.get(), read))) {
      report(WRONG_VERDICT, read, "but that verdict is not on these tokens");
    } else if (read.standing().pending()
        && lastHidden(read).filter(note -> judgedIn(note).equals(records(read))).isPresent()) {
      report(LOST_VERDICT, read, "though the last verdict is on these very records");
    } else if (!read.standing().pending()
        && lastHidden(read).filter(note -> hasSameTokens(note, read)).isPresent()) {
      report(LOST_VERDICT, read, "though the last verdict is on these tokens");
    }
  }

  /** The last note, unless it is shown. */
  private Optional<String> lastHidden(Read read) {
    ReviewService.Standing standing = read.standing();
    return standing.notes().reversed().stream()
        .findFirst()
        .filter(note -> standing.isPair() && wasSent(note, read.pair()))
        .filter(note -> !standing.shown().equals(Optional.of(note)));
  }

  private static boolean startsWith(List<String> notes, List<String> start, boolean mayBeErased) {
    return notes.size() >= start.size()
        && IntStream.range(0, start.size())
            .allMatch(
                i ->
                    notes.get(i).equals(start.get(i))
                        || (mayBeErased && (notes.get(i).isEmpty() || start.get(i).isEmpty())));
  }

  private boolean wasSent(String note, Pair pair) {
    return verdicts.writes.containsKey(note)
        && verdicts.writes.get(note).pair().under(pair.rule()).equals(pair);
  }

  /** Under the rules that paired the records then and now, or else under all that do now. */
  private boolean hasSameTokens(String note, Read read) {
    List<String> now = rulesPairing(read.run(), read.pair());
    List<String> then = rulesPairing(verdicts.writes.get(note).run(), read.pair());
    List<String> both = now.stream().filter(then::contains).toList();
    return !now.isEmpty()
        && (both.isEmpty() ? now : both)
            .stream()
                .allMatch(rule -> tokens(rule, judgedIn(note)).equals(tokens(rule, records(read))));
  }

  private List<String> rulesPairing(long run, Pair pair) {
    List<Edit> two = records(run, pair);
    return two.size() < 2
        ? List.of()
        : BruteForce.pairs(
                Map.of(
                    Pair.officeOf(pair.first()), Map.of(two.getFirst().id(), two.getFirst()),
                    Pair.officeOf(pair.second()), Map.of(two.getLast().id(), two.getLast())),
                history.requests.get(run))
            .stream()
            .map(Pair::rule)
            .toList();
  }

  private static List<Set<String>> tokens(String rule, List<Edit> records) {
    return records.stream().map(it -> Set.copyOf(ModelRule.tokens(rule, it))).toList();
  }

  private List<Edit> judgedIn(String note) {
    VerdictRecord.Write write = verdicts.writes.get(note);
    return records(write.run(), write.pair());
  }

  private List<Edit> records(Read read) {
    return records(read.run(), read.pair());
  }

  private List<Edit> records(long run, Pair pair) {
    return Stream.of(pair.first(), pair.second())
        .flatMap(
            name ->
                Stream.ofNullable(
                    live.computeIfAbsent(new Cutoff(run, Pair.officeOf(name)), this::liveAt)
                        .get(Pair.idOf(name))))
        .toList();
  }

  private Map<String, Edit> liveAt(Cutoff cutoff) {
    return history.outcomes.stream()
        .filter(it -> it.run() == cutoff.run() && it.cutoffs().containsKey(cutoff.office()))
        .findAny()
        .map(it -> history.live(cutoff.office(), it.cutoffs().get(cutoff.office())))
        .orElse(Map.of());
  }

  private void report(Violation.Kind kind, Read read, String why) {
    violations.add(
        new Violation(
            kind,
            "%s says of %s in run %d: %s, %s"
                .formatted(read.voter(), read.pair(), read.run(), read.standing(), why)));
  }
}
