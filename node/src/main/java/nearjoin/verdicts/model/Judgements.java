package nearjoin.verdicts.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * What has been said of some records, under any rule. A subject shows the newest judgement that is
 * about its tokens.
 *
 * <p>An assignment judges nothing. One that repeats a verdict only gives that judgement its
 * assignee, and any other shows only where no finding does.
 *
 * <p>A judgement replaces only those that it {@link Timeline#follows}. So each rule of an earlier
 * release may have left a last judgement. If their findings differ, the subject is in conflict.
 */
public final class Judgements {
  private final List<VerdictHistory.Numbered> events = new ArrayList<>();

  /** Oldest first, less those that a later one on the same tokens has replaced. */
  private final List<Judgement> standing = new ArrayList<>();

  private final Map<Subject.Key, String> rules = new HashMap<>();
  private final Timeline timeline;
  private long revision;

  Judgements(List<VerdictHistory> histories, Timeline timeline) {
    this.timeline = timeline;
    for (VerdictHistory history : histories) {
      rules.put(history.key(), history.rule());
      history.events().stream().dropWhile(it -> !it.event().isAJudgement()).forEach(events::add);
    }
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

    if (last.isEmpty()) {
      return Standing.NONE;
    }
    Judgement newest = last.getFirst();
    return last.stream().allMatch(it -> it.finding() == newest.finding())
        ? Standing.of(newest.verdict())
        : Standing.inConflict(
            last.stream().flatMap(it -> Stream.ofNullable(it.verdict())).toList(),
            pendingOn(occurrence).ruling());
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
                        .noneMatch(later -> later.serial() > it.serial() && later.follows(it)));
    return new Standing(
        null, perhapsDistinct ? Ruling.PERHAPS_DISTINCT : Ruling.PENDING, List.of());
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

  public List<Judgement> standing() {
    return standing;
  }

  /**
   * Of some judgements with a finding, those that held last as of a run: one for each line of
   * rules, the newest first. A later run's confirmation does not count. It overrules no earlier
   * one, and may be about another text.
   */
  public List<Judgement> lastFindings(long run, Predicate<Judgement> chosen) {
    ToLongFunction<Judgement> end = it -> it.endAsOf(run).orElse(Long.MAX_VALUE);
    List<Judgement> counted =
        standing.stream()
            .filter(it -> it.finding() != null && (!it.confirms() || it.endAsOf(run).isPresent()))
            .filter(it -> !wasWithdrawnUnseen(it) && chosen.test(it))
            .toList();
    long last = counted.stream().mapToLong(end).max().orElse(0);
    return lastOfEachLine(counted, it -> end.applyAsLong(it) == last);
  }

  /** A withdrawal on a subject where a verdict was only pending has not replaced it. */
  private boolean wasWithdrawnUnseen(Judgement given) {
    return standing.stream()
        .filter(it -> it.serial() > given.serial() && it.finding() == null && !it.onlyAssigns())
        .anyMatch(it -> it.follows(given) && given.fit(it) != Judgement.Fit.DIFFERS);
  }

  public boolean mayHoldOtherwiseAfter(long serial) {
    return events.stream().anyMatch(it -> it.serial() > serial && it.event().bearsOnWhatHolds());
  }

  /** Newest first: the chosen judgements that no other of them follows. */
  private static List<Judgement> lastOfEachLine(
      List<Judgement> judgements, Predicate<Judgement> chosen) {
    List<Judgement> last = new ArrayList<>();
    for (Judgement judgement : judgements.reversed()) {
      if (last.stream().noneMatch(it -> it.follows(judgement)) && chosen.test(judgement)) {
        last.add(judgement);
      }
    }
    return last;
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
    Judgement judgement = new Judgement(numbered, timeline);
    List<Judgement> repeated =
        standing.stream()
            .filter(it -> it.isRepeatedBy(judgement) && judgement.follows(it))
            .toList();
    if (!repeated.isEmpty()) {
      repeated.forEach(it -> it.takeAssigneeOf(judgement));
      return;
    }
    List<Judgement> replaced =
        standing.stream()
            .filter(it -> isABareAssignment(it) || !isABareAssignment(judgement))
            .filter(it -> it.fit(judgement) == Judgement.Fit.HOLDS && judgement.follows(it))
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
