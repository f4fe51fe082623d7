package nearjoin.cluster.verdicts.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * What has been said of some records, as far as it counts under one rule. A subject shows the
 * newest judgement that is about its tokens.
 *
 * <p>An assignment judges nothing. One that repeats a verdict only gives that judgement its
 * assignee, and any other shows only where no finding does.
 *
 * <p>A judgement replaces only those that counted under its own rule. So where rules that ran side
 * by side have become one, each may have a last judgement. Those of the rule's own line then come
 * first, and findings that still differ leave the subject pending.
 */
public final class Judgements {
  private final List<VerdictHistory.Numbered> events = new ArrayList<>();

  /** Oldest first, less those that a later one on the same tokens has replaced. */
  private final List<Judgement> standing = new ArrayList<>();

  private final Map<Subject.Key, String> rules = new HashMap<>();
  private final RuleSuccession succession;
  private final RuleSuccession.Scope scope;
  private final boolean whole;
  private long revision;

  Judgements(
      List<VerdictHistory> histories, RuleSuccession succession, RuleSuccession.Scope scope) {
    this.succession = succession;
    this.scope = scope;
    for (VerdictHistory history : histories) {
      rules.put(history.key(), history.rule());
      boolean begun = false;
      for (VerdictHistory.Numbered one : history.events()) {
        VerdictEvent event = one.event();
        if (event.isAJudgement() ? scope.includes(event) : begun) {
          begun = true;
          events.add(one);
        }
      }
    }
    whole = events.size() == histories.stream().mapToInt(it -> it.events().size()).sum();
    events.sort(Comparator.comparingLong(VerdictHistory.Numbered::serial));
    events.forEach(this::apply);
    // A withdrawal matters only for as long as it may hide something.
    while (!standing.isEmpty()
        && standing.getFirst().verdict() == null
        && !standing.getFirst().isContested()) {
      standing.removeFirst();
    }
  }

  /** Oldest first: those that an auditor may want to see. */
  public List<VerdictHistory.Numbered> events() {
    return events.stream().filter(it -> !it.event().isHidden()).toList();
  }

  /** That under which one of the {@link #events} was logged. */
  public String ruleOf(VerdictEvent event) {
    return Objects.requireNonNull(rules.get(event.key()));
  }

  /** The serial number of the last verdict, withdrawal or erasure of notes, or 0. */
  public long revision() {
    return revision;
  }

  public Standing on(Occurrence occurrence) {
    List<Judgement> last = lastThatMayHold(occurrence);
    if (last.stream()
        .anyMatch(it -> it.fit(occurrence) == Judgement.Fit.UNKNOWN || it.isContested())) {
      return pendingOn(occurrence);
    }
    last = preferring(last, it -> it.verdict() != null);
    last = preferring(last, it -> it.finding() != null);
    int closest = last.stream().mapToInt(this::closeness).max().orElse(0);
    last = preferring(last, it -> closeness(it) == closest);
    if (last.isEmpty()) {
      return Standing.NONE;
    }
    Judgement newest = last.getFirst();
    return last.stream().allMatch(it -> it.finding() == newest.finding())
        ? Standing.of(newest.verdict())
        : pendingOn(occurrence);
  }

  /** Takes the finding that the subject shows. */
  public Judgement giving(Verdict.Finding finding, Occurrence occurrence) {
    return lastThatMayHold(occurrence).stream()
        .filter(it -> it.finding() == finding)
        .findFirst()
        .orElseThrow();
  }

  /** How a subject stands whose confirmation is overruled: only its assignee is left. */
  Standing assignmentOn(Occurrence occurrence, Judgement overruled) {
    Verdict said = Objects.requireNonNull(overruled.verdict());
    Verdict left =
        said.assignee() == null
            ? null
            : new Verdict(null, "", said.by(), said.at(), said.run(), said.assignee());
    return standing.reversed().stream()
        .filter(it -> it.serial() > overruled.serial() && isABareAssignment(it))
        .filter(it -> it.fit(occurrence) == Judgement.Fit.HOLDS)
        .findFirst()
        .map(it -> Standing.of(it.verdict()))
        .orElse(Standing.of(left));
  }

  private Standing pendingOn(Occurrence occurrence) {
    List<Judgement> certain =
        standing.stream()
            .filter(
                it ->
                    !isABareAssignment(it)
                        && !it.isContested()
                        && it.fit(occurrence) == Judgement.Fit.HOLDS)
            .toList();
    boolean perhapsDistinct =
        standing.stream()
            .filter(it -> mayMeanDistinct(it) && it.fit(occurrence) != Judgement.Fit.DIFFERS)
            .anyMatch(
                it ->
                    certain.stream()
                        .noneMatch(later -> later.serial() > it.serial() && follows(later, it)));
    return new Standing(null, perhapsDistinct ? Ruling.PERHAPS_DISTINCT : Ruling.PENDING);
  }

  /** A contested judgement has replaced its rival, which is of the same second. */
  private boolean mayMeanDistinct(Judgement judgement) {
    return judgement.finding() == Verdict.Finding.DISTINCT
        || (judgement.isContested()
            && events.stream()
                .map(VerdictHistory.Numbered::event)
                .filter(it -> it.doneAt().equals(judgement.event().doneAt()))
                .anyMatch(it -> Standing.of(it.verdict()).ruling() == Ruling.DISTINCT));
  }

  /** Newest first: one for each line of rules, and so nearly always one or none. */
  public List<Judgement> lastThatMayHold(Occurrence occurrence) {
    Predicate<Judgement> mayHold = it -> it.fit(occurrence) != Judgement.Fit.DIFFERS;
    List<Judgement> last = lastOfEachLine(standing, mayHold);
    if (last.stream().noneMatch(Judgements::isABareAssignment)) {
      return last;
    }
    List<Judgement> below =
        lastOfEachLine(standing, it -> !isABareAssignment(it) && mayHold.test(it));
    return below.stream()
            .anyMatch(it -> it.finding() != null || it.fit(occurrence) == Judgement.Fit.UNKNOWN)
        ? below
        : last;
  }

  public boolean areAllOfTheirSubject() {
    return whole;
  }

  public List<Judgement> standing() {
    return standing;
  }

  /**
   * Of the judgements with a finding, the one that held last as of a run, or else the newest. A
   * later run's confirmation does not count. It overrules no earlier one, and may be about another
   * text. The judgement has the lapse that it had in that run.
   */
  public Optional<Judgement> lastFinding(long run) {
    return lastFinding(run, _ -> true);
  }

  /** The same among some. */
  public Optional<Judgement> lastFinding(long run, Predicate<Judgement> chosen) {
    Predicate<Judgement> counts =
        it -> it.finding() != null && (!it.confirms() || it.run() <= run || it.hasLapsedBy(run));
    ToLongFunction<Judgement> end = it -> it.hasLapsedBy(run) ? it.heldBefore() : Long.MAX_VALUE;
    List<Judgement> then = standing.stream().map(it -> it.asOf(run)).filter(chosen).toList();
    long last = then.stream().filter(counts).mapToLong(end).max().orElse(0);
    return lastOfEachLine(then, it -> counts.test(it) && end.applyAsLong(it) == last).stream()
        .max(Comparator.comparingInt(this::closeness));
  }

  /** Whether a finding other than a confirmation held in the last run before one. */
  public boolean deniedJustBefore(long run) {
    return standing.stream()
        .anyMatch(it -> it.finding() != null && !it.confirms() && it.heldJustBefore(run));
  }

  public boolean confirmedJustBefore(long run) {
    return standing.stream().anyMatch(it -> it.confirms() && it.heldJustBefore(run));
  }

  public boolean mayHoldOtherwiseAfter(long serial) {
    return events.stream().anyMatch(it -> it.serial() > serial && it.event().bearsOnWhatHolds());
  }

  /** Newest first: the chosen judgements that no other of them follows. */
  private List<Judgement> lastOfEachLine(List<Judgement> judgements, Predicate<Judgement> chosen) {
    List<Judgement> last = new ArrayList<>();
    for (Judgement judgement : judgements.reversed()) {
      if (last.stream().noneMatch(it -> follows(it, judgement)) && chosen.test(judgement)) {
        last.add(judgement);
      }
    }
    return last;
  }

  /** A merged rule does not undo what this one's own line had inherited too. */
  private boolean follows(Judgement judgement, Judgement earlier) {
    return succession.follows(judgement.event(), earlier.event())
        && (isOwn(judgement) || !isOwn(earlier));
  }

  /** The rule's own line comes first. Within it, its name does, and then its settings. */
  private int closeness(Judgement judgement) {
    String rule = judgement.event().rule();
    if (!isOwn(judgement)) {
      return 0;
    } else if (rule.equals(scope.rule())) {
      return 3;
    }
    return scope.alike().contains(rule) ? 2 : 1;
  }

  private boolean isOwn(Judgement judgement) {
    return scope.kinshipOf(judgement.event()) == RuleSuccession.Kinship.OWN;
  }

  private static boolean isABareAssignment(Judgement judgement) {
    return judgement.finding() == null && judgement.onlyAssigns();
  }

  private static List<Judgement> preferring(
      List<Judgement> judgements, Predicate<Judgement> better) {
    return judgements.size() > 1 && judgements.stream().anyMatch(better)
        ? judgements.stream().filter(better).toList()
        : judgements;
  }

  private void apply(VerdictHistory.Numbered numbered) {
    VerdictEvent event = numbered.event();
    if (!event.isAJudgement()) {
      // A page that still holds an erased note must not save it again.
      revision = event.kind() == VerdictEvent.Kind.NOTES_ERASED ? numbered.serial() : revision;
      standing.stream()
          .filter(it -> it.event().key().equals(event.key()))
          .forEach(it -> it.apply(numbered));
      return;
    }
    Judgement judgement = new Judgement(numbered);
    List<Judgement> repeated =
        standing.stream()
            .filter(it -> it.isRepeatedBy(judgement) && succession.follows(event, it.event()))
            .toList();
    if (!repeated.isEmpty()) {
      repeated.forEach(it -> it.takeAssigneeOf(judgement));
      return;
    }
    List<Judgement> replaced =
        standing.stream()
            .filter(it -> isABareAssignment(it) || !isABareAssignment(judgement))
            .filter(it -> it.isReplacedBy(judgement) && follows(judgement, it))
            .toList();
    if (event.kind() != VerdictEvent.Kind.IMPORTED) {
      replaced.forEach(judgement::takeOverFrom);
      standing.removeIf(it -> replaced.contains(it) && !it.outlasts(judgement));
      standing.add(judgement);
    } else if (replaced.isEmpty()) {
      // It was given before all the others, however late it was imported.
      standing.addFirst(judgement);
    } else {
      return;
    }
    revision = event.fact(Fact.Assigned.class).isPresent() ? revision : numbered.serial();
  }
}
