package nearjoin.cluster.verdicts.findings;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.TokenDigests;
import nearjoin.cluster.verdicts.findings.Corrections.Tokens;
import nearjoin.cluster.verdicts.model.Fact;
import nearjoin.cluster.verdicts.model.Judgement;
import nearjoin.cluster.verdicts.model.LapseFacts;
import nearjoin.cluster.verdicts.model.RunSubjects;
import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.cluster.verdicts.model.SubjectHistory;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;

/**
 * Follows one night's edits in confirmed records that neither of its runs has paired. Only their
 * offices can tell whether an edit made or ended a match under the confirmed rules.
 */
public final class LaterEdits {
  private final OfficeAnswers answers;
  private final Judgement judgement;
  private final Matches matches;
  private final RunSubjects before;
  private final RunSubjects run;
  private final List<MatchSettings> rules;
  private final IntPredicate hasGone;
  private final Corrections corrections;

  /** Whether a record's tokens differ. It spares asking for them, night after night. */
  private record Differs(MatchSettings rule, List<Position> cutoffs)
      implements OfficeAnswers.Question<Boolean> {
    @Override
    public Map<String, Boolean> ask(StoreContext context, String office, List<String> ids)
        throws InterruptedException {
      return new TokenDigests(rule, cutoffs, ids)
          .ask(context, office).entrySet().stream()
              .collect(
                  Collectors.toMap(Map.Entry::getKey, it -> it.getValue()[0] != it.getValue()[1]));
    }
  }

  /**
   * @param rules the confirmed ones
   * @param hasGone whether a record's office has retired or lost records since it last matched
   */
  public LaterEdits(
      OfficeAnswers answers,
      Judgement judgement,
      Matches matches,
      RunSubjects before,
      RunSubjects run,
      List<MatchSettings> rules,
      IntPredicate hasGone) {
    this.answers = answers;
    this.judgement = judgement;
    this.matches = matches;
    this.before = before;
    this.run = run;
    this.rules = rules;
    this.hasGone = hasGone;
    corrections =
        new Corrections(
            answers,
            matches,
            run,
            new Corrections.Before(rules, before.report().cutoffs(), Optional.of(before)));
  }

  /** Whether a run's terms may hide an edit that fixes a confirmed record, or undoes a fix. */
  public static boolean mayBeUnseen(SubjectHistory subjectHistory, Judgement judgement, long run) {
    return judgement.confirms()
        && judgement.lapse().isPresent()
        && (judgement.lapseFacts().hasEverParted()
            || LongStream.of(judgement.lastHeld(), judgement.run())
                .anyMatch(
                    from ->
                        subjectHistory
                            .view()
                            .succession()
                            .choiceMayEndPairs(judgement.event(), from, run)));
  }

  /** What is to be logged for the run, which is mostly nothing. Empty until the offices answer. */
  public Optional<List<Fact>> facts() {
    LapseFacts known = judgement.lapseFacts();
    BitSet matching = matches.matchedIn(run);
    BitSet followed = where(at -> remains(at) && !known.isExcused(at));
    followed.andNot(matching);
    followed.andNot(matches.matchedIn(before));
    followed.andNot(known.partedIn(run.number()));
    BitSet parted = matches.partedAsOf(run);
    // An erasure reaches the earlier cutoff too, and so shows as no difference.
    boolean mayBeErased = judgement.isErased() && followed.intersects(parted);
    Optional<Boolean> due =
        followed.isEmpty() || mayBeErased ? Optional.of(mayBeErased) : wasAnyEdited();
    if (!due.orElse(false)) {
      return due.map(_ -> List.of());
    }
    List<Tokens> then = corrections.tokens(rules, before.report().cutoffs()).orElse(null);
    List<Tokens> now = corrections.tokens(rules, run.report().cutoffs()).orElse(null);
    if (then == null || now == null) {
      return Optional.empty();
    } else if (then.stream().anyMatch(Tokens::areUnknown)
        || now.stream().anyMatch(Tokens::areUnknown)) {
      return Optional.of(List.of());
    }
    BitSet wasAlone = corrections.aloneAmong(followed, then);
    BitSet isAlone = corrections.aloneAmong(followed, now);
    BitSet fixed =
        where(
            at ->
                parted.get(at)
                    && isAlone.get(at)
                    && (isAbsent(at, now)
                        || (partnersOf(at).allMatch(this::remains)
                            && partnersOf(at).anyMatch(it -> isAbsent(it, now)))
                        || (!wasAlone.get(at)
                            && (wasEdited(at, then, now)
                                || partnersOf(at).allMatch(this::remains)))));
    BitSet places = where(at -> !parted.get(at) && wasAlone.get(at) && !isAlone.get(at));
    places.or(fixed);
    if (places.isEmpty()) {
      return Optional.of(List.of());
    }
    places.or(known.partedIn(run.number()));
    fixed.or(known.correctedIn(run.number()));
    return Optional.of(List.of(new Fact.Parted(places, matching), new Fact.Corrected(fixed)));
  }

  /** It asks under all rules before it gives up, so that one round of questions is enough. */
  private Optional<Boolean> wasAnyEdited() {
    List<Subject.Name> asked =
        where(corrections::remains).stream().mapToObj(matches.names()::get).toList();
    List<Optional<Boolean>> told = new ArrayList<>();
    for (MatchSettings rule : rules) {
      answers.of(asked, office -> new Differs(rule, cutoffsOf(office))).ifPresent(told::addAll);
    }
    return told.size() < rules.size() * asked.size()
        ? Optional.empty()
        : Optional.of(told.contains(Optional.of(true)));
  }

  private List<Position> cutoffsOf(String office) {
    return List.of(
        Objects.requireNonNull(before.report().cutoffs().get(office)),
        Objects.requireNonNull(run.report().cutoffs().get(office)));
  }

  /** Those with which it may have been confirmed. */
  private IntStream partnersOf(int place) {
    return judgement
        .lapseFacts()
        .partnersOf(place)
        .map(it -> it.stream().mapToInt(Integer::intValue))
        .orElseGet(
            () ->
                IntStream.range(0, matches.names().size())
                    .filter(it -> !corrections.officeOf(it).equals(corrections.officeOf(place))));
  }

  private boolean remains(int place) {
    return corrections.remains(place) && !hasGone.test(place);
  }

  private static boolean isAbsent(int place, List<Tokens> tokens) {
    return tokens.stream().allMatch(it -> it.byPlace().get(place).length == 0);
  }

  private static boolean wasEdited(int place, List<Tokens> then, List<Tokens> now) {
    return IntStream.range(0, now.size())
        .anyMatch(
            at ->
                !Arrays.equals(
                    then.get(at).byPlace().get(place), now.get(at).byPlace().get(place)));
  }

  private BitSet where(IntPredicate test) {
    BitSet places = new BitSet();
    IntStream.range(0, matches.names().size()).filter(test).forEach(places::set);
    return places;
  }
}
