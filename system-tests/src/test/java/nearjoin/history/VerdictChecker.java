package nearjoin.history;

import static nearjoin.history.Violation.Kind.LOST_VERDICT;
import static nearjoin.history.Violation.Kind.NOT_ERASED;
import static nearjoin.history.Violation.Kind.WRONG_VERDICT;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.history.VerdictRecord.Read;

/**
 * Holds the verdicts against docs/review.md. A pair's notes only grow, and a conditional write
 * comes straight after what its auditor saw. A run shows a verdict only on the tokens that were
 * judged, and the last one wherever it has those, unless it says that an office has yet to tell.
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
        && !(belongsTo(shown.get(), read.pair()) && hasSameTokens(shown.get(), read))) {
      report(WRONG_VERDICT, read, "but that verdict is not on these tokens");
    } else if (read.standing().pending()
        && lastHidden(read).filter(note -> needsNoOffice(note, read)).isPresent()) {
      report(LOST_VERDICT, read, "though the last verdict is on these very records");
    } else if (!read.standing().pending()
        && lastHidden(read).filter(note -> hasSameTokens(note, read)).isPresent()) {
      report(LOST_VERDICT, read, "though the last verdict is on these tokens");
    }
  }

  /** The last note under the pair's rule, unless it is shown, or a verdict from another rule is. */
  private Optional<String> lastHidden(Read read) {
    ReviewService.Standing standing = read.standing();
    return standing.notes().reversed().stream()
        .findFirst()
        .filter(note -> standing.isPair() && wasSent(note, read.pair()))
        .filter(
            note ->
                standing
                    .shown()
                    .filter(it -> it.equals(note) || mayBeNewer(it, note, read.pair()))
                    .isEmpty());
  }

  /** Whether a note from another rule was not yet known when this rule's own was sent. */
  private boolean mayBeNewer(String other, String own, Pair pair) {
    return !wasSent(other, pair) && belongsTo(other, pair) && !verdicts.wasKnownBefore(other, own);
  }

  /** A newer note from the rule's other name may be on other versions. */
  private boolean needsNoOffice(String note, Read read) {
    return judgedIn(note).equals(records(read))
        && verdicts.sentBy(read).stream().noneMatch(it -> mayBeNewer(it, note, read.pair()));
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
    return verdicts.writes.containsKey(note) && verdicts.writes.get(note).pair().equals(pair);
  }

  private boolean belongsTo(String note, Pair pair) {
    VerdictRecord.Write write = verdicts.writes.get(note);
    return wasSent(note, pair) || (write != null && wasHandedOver(write, pair));
  }

  /**
   * As openapi.yaml has it: the pair's rule took the place of the verdict's later, or had given way
   * to it.
   */
  private boolean wasHandedOver(VerdictRecord.Write write, Pair pair) {
    String own = write.pair().rule();
    return write.pair().under(pair.rule()).equals(pair)
        && !hasRule(write.run(), pair.rule())
        && (successors(own, run -> run > write.run()).contains(pair.rule())
            || successors(pair.rule(), run -> run <= write.run()).contains(own));
  }

  /**
   * The rules that some complete runs brought in as they dropped this one or one of those, or with
   * the settings that such a rule had when it was left out, and not just renamed.
   */
  private Set<String> successors(String rule, LongPredicate among) {
    List<Long> runs =
        history.completeRuns().stream().map(RunFacts::run).distinct().sorted().toList();
    Set<String> line = new HashSet<>(Set.of(rule));
    Map<String, List<Object>> lastSettings = new HashMap<>();
    for (int at = 1; at < runs.size(); at++) {
      long before = runs.get(at - 1);
      long run = runs.get(at);
      History.Request earlier = history.requests.get(before);
      earlier.rules().forEach(it -> lastSettings.put(it.name(), it.settings(earlier.threshold())));
      if (among.test(run)) {
        History.Request now = history.requests.get(run);
        List<String> absent = line.stream().filter(it -> !hasRule(run, it)).toList();
        for (ModelRule added : now.rules()) {
          List<Object> settings = added.settings(now.threshold());
          boolean stillRuns =
              line.stream()
                  .anyMatch(it -> hasRule(before, it) && settings.equals(lastSettings.get(it)));
          if (!hasRule(before, added.name())
              && absent.stream()
                  .anyMatch(
                      it ->
                          hasRule(before, it)
                              || (!stillRuns && settings.equals(lastSettings.get(it))))) {
            line.add(added.name());
          }
        }
      }
    }
    return line;
  }

  private boolean hasRule(long run, String name) {
    return history.requests.get(run).rules().stream().anyMatch(it -> it.name().equals(name));
  }

  private boolean hasSameTokens(String note, Read read) {
    return tokens(read, judgedIn(note)).equals(tokens(read, records(read)));
  }

  private static List<Set<String>> tokens(Read read, List<Edit> records) {
    return records.stream()
        .map(it -> Set.copyOf(ModelRule.tokens(read.pair().rule(), it)))
        .toList();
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
