package nearjoin.cluster.verdicts.carrying;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.verdicts.findings.Corrections;
import nearjoin.cluster.verdicts.findings.LaterEdits;
import nearjoin.cluster.verdicts.findings.Matches;
import nearjoin.cluster.verdicts.model.Fact;
import nearjoin.cluster.verdicts.model.Judgement;
import nearjoin.cluster.verdicts.model.Judgement.Fit;
import nearjoin.cluster.verdicts.model.LapseFacts;
import nearjoin.cluster.verdicts.model.Occurrence;
import nearjoin.cluster.verdicts.model.RuleSuccession;
import nearjoin.cluster.verdicts.model.RunSubjects;
import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.cluster.verdicts.model.SubjectHistory;
import nearjoin.cluster.verdicts.model.VerdictEvent;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;

/** Follows one verdict through the kept runs, and finds the events that its history lacks. */
final class VerdictTracker {
  private final SubjectHistory subjectHistory;
  private final Judgement judgement;
  private final ReadableResults results;

  /** Oldest first. */
  private final List<RunSubjects> kept;

  private final Map<Integer, List<Occurrence>> occurrences = new HashMap<>();

  VerdictTracker(SubjectHistory subjectHistory, Judgement judgement, ReadableResults results) {
    this.subjectHistory = subjectHistory;
    this.judgement = judgement;
    this.results = results;
    kept = results.kept();
  }

  /** True of a verdict on an interim result. */
  boolean awaitsALaterRun() {
    return judgement.lapse().isEmpty()
        && (kept.isEmpty() || kept.getLast().number() < judgement.run());
  }

  /**
   * Under new terms, a lapsed cluster's records may gain or lose their matches in other clusters,
   * where nothing leads to this judgement.
   */
  static boolean mayChangeUnseen(Judgement judgement) {
    LapseFacts facts = judgement.lapseFacts();
    return judgement.event().size() > 2
        && (facts.hasEverParted() || !facts.matchingIn(facts.lastToldOf(Long.MAX_VALUE)).isEmpty());
  }

  /** The next event that is due. */
  Optional<VerdictEvent> next() {
    int since = kept.size();
    while (since > 0
        && kept.get(since - 1).number() >= judgement.run()
        && !has(since - 1, Fit.HOLDS)) {
      since--;
    }
    if (since == kept.size()) {
      return kept.isEmpty() || kept.getLast().number() < judgement.run()
          ? Optional.empty()
          : carried();
    }
    long lastHeld = since > 0 && has(since - 1, Fit.HOLDS) ? kept.get(since - 1).number() : 0;
    if (judgement.lapse().isPresent() && !judgement.hasLapsedBy(lastHeld)) {
      return judgement.unexaminedLapse().isPresent()
          ? partingUnderTheLastRelease(Math.max(lastHeld, judgement.heldSince()))
          : IntStream.range(0, kept.size())
              .boxed()
              .flatMap(at -> returnOfTerms(kept.get(at)).or(() -> laterParting(at)).stream())
              .findFirst();
    }
    return has(kept.size() - 1, Fit.UNKNOWN)
        ? Optional.empty()
        : Optional.of(judgement.lapsedIn(kept.get(since), factsOfLapse(since, lastHeld > 0)));
  }

  private Optional<VerdictEvent> carried() {
    return in(kept.size() - 1).stream()
        .filter(it -> judgement.fit(it) == Fit.HOLDS)
        .filter(
            it ->
                judgement.lapse().isPresent() || !judgement.isAnnouncedOn(it.subject().versions()))
        .findFirst()
        .map(judgement::carriedTo);
  }

  /** Has the offices tell who was corrected in the very night in which new terms parted it. */
  void findCorrected(JudgedTokens tokens) {
    for (int at = 0; at < kept.size(); at++) {
      RunSubjects run = kept.get(at);
      if (judgement.lapseFacts().isOpenIn(run.number())) {
        long before =
            !judgement.hasLapsedBy(run.number() - 1)
                    || bringsBackTheChoice(run, new Matches(subjectHistory, judgement))
                ? judgement.lastHeld()
                : at > 0
                    ? kept.get(at - 1).number()
                    : subjectHistory.view().succession().completeBefore(run.number());
        boolean follows = at > 0 && kept.get(at - 1).number() == before;
        tokens.findCorrected(
            judgement,
            run,
            new Corrections.Before(
                rulesIn(before),
                follows ? kept.get(at - 1).report().cutoffs() : judgedCutoffs(),
                follows ? Optional.of(kept.get(at - 1)) : Optional.empty()),
            new Corrections.Confirmed(
                rulesIn(judgement.run()), rulesIn(judgement.lastHeld()), judgedCutoffs()));
      }
    }
  }

  /** Has the offices tell of such edits in the runs that are not yet carried, the oldest first. */
  void followEdits(JudgedTokens tokens) {
    for (int at = 1; at < kept.size() && tokens.isSettled(); at++) {
      RunSubjects before = kept.get(at - 1);
      RunSubjects run = kept.get(at);
      if (run.number() <= subjectHistory.view().head().carriedRun()
          || judgement.heldBefore() > before.number()
          || judgement.lapseFacts().isOpenIn(run.number())
          || !LaterEdits.mayBeUnseen(subjectHistory, judgement, run.number())) {
        continue;
      }
      Matches matches = new Matches(subjectHistory, judgement);
      List<MatchSettings> held = rulesIn(judgement.lastHeld());
      if (!held.isEmpty() && !keepsTheConfirmedPairs(run, judgement.lastHeld(), matches)) {
        List<MatchSettings> given = subjectHistory.size() > 2 ? rulesIn(judgement.run()) : held;
        List<Subject.Name> names = subjectHistory.names();
        tokens.followEdits(
            judgement,
            before,
            run,
            Stream.concat(held.stream(), given.stream()).distinct().toList(),
            place -> hasLost(names.get(place).office(), run) && !isBack(place, names, run));
      }
    }
  }

  /** Whether a record has matched since the lapse, and its office has lost none after that. */
  private boolean isBack(int place, List<Subject.Name> names, RunSubjects run) {
    String office = names.get(place).office();
    long matched = results.lastCompleteBy(judgement.lapseFacts().lastMatched(place, run.number()));
    return matched >= judgement.heldBefore() && !results.hasLostBetween(matched, run, office);
  }

  /** Those for which the judgement counts. There are none if the run is forgotten. */
  private List<MatchSettings> rulesIn(long run) {
    RuleSuccession rules = subjectHistory.view().succession();
    return results.settingsOf(run).stream()
        .flatMap(it -> it.byRule().stream())
        .filter(it -> rules.scopeOf(it.rule(), run).includes(judgement.event()))
        .toList();
  }

  private Map<String, Position> judgedCutoffs() {
    return judgement.basis().stream()
        .flatMap(it -> it.shares().stream())
        .collect(Collectors.toMap(Fact.Share::office, Fact.Share::cutoff));
  }

  /** The first fact is always there, which tells such a lapse from one of 0.4.0. */
  private List<Fact> factsOfLapse(int at, boolean heldBefore) {
    if (!judgement.confirms()) {
      return List.of(new Fact.Excused(new BitSet()));
    }
    RunSubjects run = kept.get(at);
    long ended = judgement.heldBefore(run.number());
    Matches matches = new Matches(subjectHistory, judgement, ended);
    if (wasWithdrawnUnseen()) {
      return List.of(new Fact.Excused(matches.all()));
    } else if (ended > run.number()) {
      // An erasure has ended it, whatever else that run changed.
      return List.of(new Fact.Excused(new BitSet()));
    }
    BitSet hadAFinding = matches.all();
    List<Fact> facts = new ArrayList<>(List.of(new Fact.Excused(new BitSet())));
    if (heldBefore && subjectHistory.size() > 2) {
      hadAFinding = matches.matchedIn(kept.get(at - 1));
      facts.set(0, new Fact.Excused(without(matches.all(), hadAFinding)));
      List<Occurrence> held =
          in(at - 1).stream().filter(it -> judgement.fit(it) == Fit.HOLDS).toList();
      facts.addAll(matches.partnersIn(held));
      if (held.size() > 1) {
        facts.add(new Fact.HeldUnder(held.stream().map(Occurrence::rule).toList()));
      }
    }
    long lastHeld = Math.max(judgement.heldSince(), heldBefore ? kept.get(at - 1).number() : 0);
    facts.add(new Fact.LastHeld(lastHeld));
    boolean disturbed = !keepsTheConfirmedPairs(run, lastHeld, matches);
    if (disturbed || (at > 0 && !run.hasTheTermsOf(kept.get(at - 1)))) {
      BitSet matching = matches.matchedIn(run);
      facts.add(
          new Fact.Parted(disturbed ? without(hadAFinding, matching) : new BitSet(), matching));
    }
    return facts;
  }

  /**
   * Whether a run has terms under which the records matched, so that only a change in them can have
   * parted them. Terms from before the judgement last held count only if no edit can have gone
   * unseen since: they differ in the threshold alone, or an edit under them has ended the judgement
   * before.
   */
  private boolean keepsTheConfirmedPairs(RunSubjects run, long lastHeld, Matches matches) {
    RuleSuccession rules = subjectHistory.view().succession();
    return !matches.mayHideJudgedPairs(run.number())
        && Stream.concat(
                Stream.of(lastHeld, judgement.run(), judgement.heldSince())
                    .filter(
                        it ->
                            it == lastHeld || !rules.mayEndPairs(judgement.event(), it, lastHeld)),
                judgement.lastBeforeEdits().stream())
            .anyMatch(from -> !matches.mayBeParted(from, run, it -> hasLost(it, run)));
  }

  /** Whether an office has accepted a loss since the judged result. */
  private boolean hasLost(String office, RunSubjects run) {
    return judgement.basis().isPresent()
        ? run.hasLeftOrLost(office, judgedCutoffs().get(office))
        : results.hasLostBetween(judgement.run(), run, office);
  }

  /**
   * Release 0.4.0 did not log whom new terms parted, and the results that would tell are gone. So
   * all who match nothing in the oldest that is left count as parted, if any may have been.
   *
   * @param held a run in which the judgement is known to have held
   */
  private Optional<VerdictEvent> partingUnderTheLastRelease(long held) {
    Matches matches = new Matches(subjectHistory, judgement);
    return kept.stream()
        .filter(run -> judgement.hasLapsedBy(run.number()))
        .findFirst()
        .map(
            run -> {
              BitSet matching = matches.matchedIn(run);
              BitSet parted =
                  matches.mayBeParted(held, run, it -> hasLost(it, run))
                      ? without(matches.all(), matching)
                      : new BitSet();
              return judgement.noting(
                  judgement.unexaminedLapse().orElseThrow().run(),
                  new Fact.LastHeld(held),
                  new Fact.Parted(parted, matching),
                  new Fact.Corrected(new BitSet()));
            });
  }

  /** A withdrawal on a subject where this verdict was only pending has not replaced it. */
  private boolean wasWithdrawnUnseen() {
    return IntStream.range(0, kept.size())
        .boxed()
        .flatMap(at -> in(at).stream())
        .filter(it -> judgement.fit(it) != Fit.DIFFERS)
        .filter(it -> subjectHistory.on(it).on(it).finding() == null)
        .flatMap(
            it ->
                subjectHistory.on(it).lastThatMayHold(it).stream()
                    .filter(last -> last.fit(it) == Fit.HOLDS))
        .filter(it -> subjectHistory.view().succession().follows(it.event(), judgement.event()))
        .anyMatch(it -> it.serial() > judgement.serial() && it.finding() == null);
  }

  /**
   * Once the confirmed terms are back, a parted record that still has no match has been fixed. If
   * the tokeniser was revised meanwhile, that is left for {@link #findCorrected} to tell.
   */
  private Optional<VerdictEvent> returnOfTerms(RunSubjects run) {
    if (!judgement.lapseFacts().hasEverParted() || judgement.lapseFacts().tellsOf(run.number())) {
      return Optional.empty();
    }
    Matches matches = new Matches(subjectHistory, judgement);
    BitSet parted = matches.partedAsOf(run);
    if (parted.isEmpty()) {
      return Optional.empty();
    }
    boolean sameTerms = keepsTheConfirmedPairs(run, judgement.lastHeld(), matches);
    if (!sameTerms && !bringsBackTheChoice(run, matches)) {
      return Optional.empty();
    }
    BitSet matching = matches.matchedIn(run);
    Fact.Parted unmatched = new Fact.Parted(without(parted, matching), matching);
    return Optional.of(
        sameTerms
            ? judgement.noting(run.number(), unmatched, new Fact.Corrected(unmatched.places()))
            : judgement.noting(run.number(), unmatched));
  }

  /**
   * Whether a run has the chosen settings under which the judgement last held, and the run before
   * did not.
   */
  private boolean bringsBackTheChoice(RunSubjects run, Matches matches) {
    RuleSuccession rules = subjectHistory.view().succession();
    return !rules.choiceMayEndPairs(judgement.event(), judgement.lastHeld(), run.number())
        && rules.choiceMayEndPairs(
            judgement.event(), judgement.lastHeld(), rules.completeBefore(run.number()))
        && !matches.lacksAnOffice(run, it -> hasLost(it, run));
  }

  /**
   * Records that still matched after the lapse may be parted by later terms, and parted ones may
   * match again.
   */
  private Optional<VerdictEvent> laterParting(int at) {
    if (at == 0) {
      return Optional.empty();
    }
    RunSubjects before = kept.get(at - 1);
    RunSubjects run = kept.get(at);
    if (!judgement.confirms()
        || !judgement.hasLapsedBy(before.number())
        || judgement.heldBefore() > run.number()
        || judgement.lapseFacts().tellsOf(run.number())) {
      return Optional.empty();
    }
    Matches matches = new Matches(subjectHistory, judgement);
    BitSet watched = run.hasTheTermsOf(before) ? matches.partedAsOf(run) : matches.all();
    boolean keepsPairs = keepsTheConfirmedPairs(run, judgement.lastHeld(), matches);
    // Earlier terms may have parted a record from some partners, or need only a small edit to.
    boolean hidesPairs = !keepsPairs && (subjectHistory.size() > 2 || mayHideThePair(run));
    if (watched.isEmpty() && !hidesPairs) {
      return Optional.empty();
    }
    boolean disturbed =
        subjectHistory
                .view()
                .succession()
                .mayEndPairs(judgement.event(), before.number(), run.number())
            || matches
                .offices()
                .anyMatch(it -> run.hasLeftOrLost(it, before.report().cutoffs().get(it)));
    BitSet matching = matches.matchedIn(run);
    BitSet logged = matches.lastMatchedUnderStricterSettings(before.number());
    BitSet parted = new BitSet();
    if (hidesPairs || (disturbed && !keepsPairs)) {
      parted.or(matches.matchedIn(before));
      parted.or(logged);
      parted.andNot(matching);
    }
    // Or else the next stricter settings would take those matches for ones that they have ended.
    boolean outdatesTheLog = keepsPairs && !logged.isEmpty();
    return Optional.of(judgement.noting(run.number(), new Fact.Parted(parted, matching)))
        .filter(_ -> !parted.isEmpty() || matching.intersects(watched) || outdatesTheLog);
  }

  /** Without a basis, {@link #findCorrected} could never tell that the pair was corrected. */
  private boolean mayHideThePair(RunSubjects run) {
    return judgement.basis().isPresent()
        && subjectHistory
            .view()
            .succession()
            .choiceMayEndPairs(judgement.event(), judgement.lastHeld(), run.number());
  }

  private static BitSet without(BitSet places, BitSet others) {
    BitSet rest = (BitSet) places.clone();
    rest.andNot(others);
    return rest;
  }

  private boolean has(int at, Fit fit) {
    return in(at).stream().anyMatch(it -> judgement.fit(it) == fit);
  }

  private List<Occurrence> in(int at) {
    return occurrences.computeIfAbsent(
        at, _ -> subjectHistory.occurrences(judgement, kept.get(at)));
  }
}
