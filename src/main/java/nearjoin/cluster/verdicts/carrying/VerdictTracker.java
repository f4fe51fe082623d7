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
import nearjoin.cluster.verdicts.findings.Matches;
import nearjoin.cluster.verdicts.model.Dossier;
import nearjoin.cluster.verdicts.model.Fact;
import nearjoin.cluster.verdicts.model.RuleSuccession;
import nearjoin.cluster.verdicts.model.RunSubjects;
import nearjoin.cluster.verdicts.model.Sighting;
import nearjoin.cluster.verdicts.model.VerdictEvent;
import nearjoin.cluster.verdicts.model.Word;
import nearjoin.cluster.verdicts.model.Word.Fit;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;

/** Follows one verdict through the kept runs, and finds the events that its history lacks. */
final class VerdictTracker {
  private final Dossier dossier;
  private final Word word;
  private final ReadableResults results;

  /** Oldest first. */
  private final List<RunSubjects> kept;

  private final Map<Integer, List<Sighting>> sightings = new HashMap<>();

  VerdictTracker(Dossier dossier, Word word, ReadableResults results) {
    this.dossier = dossier;
    this.word = word;
    this.results = results;
    kept = results.kept();
  }

  /** True of a verdict on an interim result. */
  boolean awaitsALaterRun() {
    return word.lapse().isEmpty() && (kept.isEmpty() || kept.getLast().number() < word.run());
  }

  /** Parted records of a cluster may match again in another, where nothing leads to this word. */
  static boolean mayMatchAgainUnseen(Word word) {
    return word.event().size() > 2 && word.lapseFacts().hasEverParted();
  }

  /** The next event that is due. */
  Optional<VerdictEvent> next() {
    int since = kept.size();
    while (since > 0 && kept.get(since - 1).number() >= word.run() && !has(since - 1, Fit.HOLDS)) {
      since--;
    }
    if (since == kept.size()) {
      return kept.isEmpty() || kept.getLast().number() < word.run() ? Optional.empty() : carried();
    }
    long lastHeld = since > 0 && has(since - 1, Fit.HOLDS) ? kept.get(since - 1).number() : 0;
    if (word.lapse().isPresent() && !word.hasLapsedBy(lastHeld)) {
      return word.unexaminedLapse().isPresent()
          ? partingUnderTheLastRelease(Math.max(lastHeld, word.heldSince()))
          : IntStream.range(0, kept.size())
              .boxed()
              .flatMap(at -> returnOfTerms(kept.get(at)).or(() -> laterParting(at)).stream())
              .findFirst();
    }
    return has(kept.size() - 1, Fit.UNKNOWN)
        ? Optional.empty()
        : Optional.of(word.lapsedIn(kept.get(since), factsOfLapse(since, lastHeld > 0)));
  }

  private Optional<VerdictEvent> carried() {
    return in(kept.size() - 1).stream()
        .filter(it -> word.fit(it) == Fit.HOLDS)
        .filter(it -> word.lapse().isPresent() || !word.isAnnouncedOn(it.subject().versions()))
        .findFirst()
        .map(word::carriedTo);
  }

  /** Has the offices tell who was corrected in the very night in which new terms parted it. */
  void findCorrected(JudgedTokens tokens) {
    for (int at = 0; at < kept.size(); at++) {
      RunSubjects run = kept.get(at);
      if (word.lapseFacts().isOpenIn(run.number())) {
        long before =
            !word.hasLapsedBy(run.number() - 1)
                ? word.lastHeld()
                : at > 0
                    ? kept.get(at - 1).number()
                    : dossier.view().succession().completeBefore(run.number());
        boolean follows = at > 0 && kept.get(at - 1).number() == before;
        tokens.findCorrected(
            word,
            run,
            new Corrections.Before(
                rulesIn(before), follows ? kept.get(at - 1).report().cutoffs() : judgedCutoffs()),
            rulesIn(word.lastHeld()));
      }
    }
  }

  /** Those for which the word counts. There are none if the run is forgotten. */
  private List<MatchSettings> rulesIn(long run) {
    RuleSuccession rules = dossier.view().succession();
    return results.settingsOf(run).stream()
        .flatMap(it -> it.byRule().stream())
        .filter(it -> rules.scopeOf(it.rule(), run).includes(word.event()))
        .toList();
  }

  private Map<String, Position> judgedCutoffs() {
    return word.basis().stream()
        .flatMap(it -> it.shares().stream())
        .collect(Collectors.toMap(Fact.Share::office, Fact.Share::cutoff));
  }

  /** The first fact is always there, which tells such a lapse from one of 0.4.0. */
  private List<Fact> factsOfLapse(int at, boolean heldBefore) {
    if (!word.confirms()) {
      return List.of(new Fact.Excused(new BitSet()));
    }
    RunSubjects run = kept.get(at);
    long ended = word.heldBefore(run.number());
    Matches matches = new Matches(dossier, word, ended);
    if (wasWithdrawnUnseen()) {
      return List.of(new Fact.Excused(matches.all()));
    } else if (ended > run.number()) {
      // An erasure has ended it, whatever else that run changed.
      return List.of(new Fact.Excused(new BitSet()));
    }
    BitSet hadAFinding = matches.all();
    List<Fact> facts = new ArrayList<>(List.of(new Fact.Excused(new BitSet())));
    if (heldBefore && dossier.size() > 2) {
      hadAFinding = matches.matchedIn(kept.get(at - 1));
      facts.set(0, new Fact.Excused(without(matches.all(), hadAFinding)));
      List<Sighting> held = in(at - 1).stream().filter(it -> word.fit(it) == Fit.HOLDS).toList();
      facts.addAll(matches.partnersIn(held));
      if (held.size() > 1) {
        facts.add(new Fact.HeldUnder(held.stream().map(Sighting::rule).toList()));
      }
    }
    long lastHeld = Math.max(word.heldSince(), heldBefore ? kept.get(at - 1).number() : 0);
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
   * parted them. Terms from before the word last held count only if no edit can have gone unseen
   * since: they differ in the threshold alone, or an edit under them has ended the word before.
   */
  private boolean keepsTheConfirmedPairs(RunSubjects run, long lastHeld, Matches matches) {
    RuleSuccession rules = dossier.view().succession();
    return Stream.concat(
            Stream.of(lastHeld, word.run(), word.heldSince())
                .filter(it -> it == lastHeld || !rules.mayEndPairs(word.event(), it, lastHeld)),
            word.lastBeforeEdits().stream())
        .anyMatch(from -> !matches.mayBeParted(from, run, it -> hasLost(it, run)));
  }

  /** Whether an office has accepted a loss since the judged result. */
  private boolean hasLost(String office, RunSubjects run) {
    return word.basis().isPresent()
        ? run.hasLeftOrLost(office, judgedCutoffs().get(office))
        : results.hasLostBetween(word.run(), run, office);
  }

  /**
   * Release 0.4.0 did not log whom new terms parted, and the results that would tell are gone. So
   * all who match nothing in the oldest that is left count as parted, if any may have been.
   *
   * @param held a run in which the word is known to have held
   */
  private Optional<VerdictEvent> partingUnderTheLastRelease(long held) {
    Matches matches = new Matches(dossier, word);
    return kept.stream()
        .filter(run -> word.hasLapsedBy(run.number()))
        .findFirst()
        .map(
            run -> {
              BitSet matching = matches.matchedIn(run);
              BitSet parted =
                  matches.mayBeParted(held, run, it -> hasLost(it, run))
                      ? without(matches.all(), matching)
                      : new BitSet();
              return word.noting(
                  word.unexaminedLapse().orElseThrow().run(),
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
        .filter(it -> word.fit(it) != Fit.DIFFERS)
        .filter(it -> dossier.on(it).on(it).finding() == null)
        .flatMap(
            it ->
                dossier.on(it).lastThatMayHold(it).stream()
                    .filter(last -> last.fit(it) == Fit.HOLDS))
        .filter(it -> dossier.view().succession().follows(it.event(), word.event()))
        .anyMatch(it -> it.serial() > word.serial() && it.finding() == null);
  }

  /** Once the confirmed terms are back, a parted record that still has no match has been fixed. */
  private Optional<VerdictEvent> returnOfTerms(RunSubjects run) {
    if (!word.lapseFacts().hasEverParted() || word.lapseFacts().tellsOf(run.number())) {
      return Optional.empty();
    }
    Matches matches = new Matches(dossier, word);
    BitSet parted = matches.partedAsOf(run);
    if (parted.isEmpty() || !keepsTheConfirmedPairs(run, word.lastHeld(), matches)) {
      return Optional.empty();
    }
    BitSet matching = matches.matchedIn(run);
    BitSet fixed = without(parted, matching);
    return Optional.of(
        word.noting(run.number(), new Fact.Parted(fixed, matching), new Fact.Corrected(fixed)));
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
    if (!word.confirms()
        || !word.hasLapsedBy(before.number())
        || word.heldBefore() > run.number()
        || word.lapseFacts().tellsOf(run.number())) {
      return Optional.empty();
    }
    Matches matches = new Matches(dossier, word);
    BitSet watched = run.hasTheTermsOf(before) ? matches.partedAsOf(run) : matches.all();
    if (watched.isEmpty()) {
      return Optional.empty();
    }
    boolean disturbed =
        dossier.view().succession().mayEndPairs(word.event(), before.number(), run.number())
            || matches
                .offices()
                .anyMatch(it -> run.hasLeftOrLost(it, before.report().cutoffs().get(it)));
    BitSet matching = matches.matchedIn(run);
    BitSet parted =
        disturbed && !keepsTheConfirmedPairs(run, word.lastHeld(), matches)
            ? without(matches.matchedIn(before), matching)
            : new BitSet();
    return Optional.of(word.noting(run.number(), new Fact.Parted(parted, matching)))
        .filter(_ -> !parted.isEmpty() || matching.intersects(watched));
  }

  private static BitSet without(BitSet places, BitSet others) {
    BitSet rest = (BitSet) places.clone();
    rest.andNot(others);
    return rest;
  }

  private boolean has(int at, Fit fit) {
    return in(at).stream().anyMatch(it -> word.fit(it) == fit);
  }

  private List<Sighting> in(int at) {
    return sightings.computeIfAbsent(at, _ -> dossier.sightings(word, kept.get(at)));
  }
}
