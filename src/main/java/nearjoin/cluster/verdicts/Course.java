package nearjoin.cluster.verdicts;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import nearjoin.cluster.verdicts.Word.Fit;
import nearjoin.records.store.Position;
import org.jspecify.annotations.Nullable;

/** How one verdict fares through the kept runs, and what its history has yet to say about that. */
final class Course {
  private final Dossier dossier;
  private final Word word;

  /** Oldest first. */
  private final List<RunSubjects> kept;

  private final Map<Integer, List<Sighting>> sightings = new HashMap<>();

  Course(Dossier dossier, Word word, List<RunSubjects> kept) {
    this.dossier = dossier;
    this.word = word;
    this.kept = kept;
  }

  /** True of a verdict on an interim result. */
  boolean awaitsALaterRun() {
    return word.lapse().isEmpty() && (kept.isEmpty() || kept.getLast().number() < word.run());
  }

  /**
   * The next event that is due.
   *
   * @param triedRun the last run to which the verdicts had been carried
   */
  Optional<VerdictEvent> next(long triedRun) {
    int since = kept.size();
    while (since > 0 && kept.get(since - 1).number() >= word.run() && !has(since - 1, Fit.HOLDS)) {
      since--;
    }
    if (since == kept.size()) {
      return kept.isEmpty() || kept.getLast().number() < word.run() ? Optional.empty() : carried();
    }
    long lastHeld = since > 0 && has(since - 1, Fit.HOLDS) ? kept.get(since - 1).number() : 0;
    if (word.lapse().isPresent() && !word.hasLapsedBy(lastHeld)) {
      return IntStream.range(1, kept.size())
          .boxed()
          .flatMap(at -> laterExcuse(at).stream())
          .findFirst();
    }
    return has(kept.size() - 1, Fit.UNKNOWN)
        ? Optional.empty()
        : Optional.of(
            word.lapsedIn(kept.get(since), excusedOnLapsing(since, lastHeld > 0, triedRun)));
  }

  private Optional<VerdictEvent> carried() {
    return in(kept.size() - 1).stream()
        .filter(it -> word.fit(it) == Fit.HOLDS)
        .filter(it -> word.lapse().isPresent() || !word.isAnnouncedOn(it.subject().versions()))
        .findFirst()
        .map(word::carriedTo);
  }

  /** A record that had no confirmed partner had no finding to fix, either. */
  private BitSet excusedOnLapsing(int at, boolean heldBefore, long triedRun) {
    if (!word.confirms()) {
      return new BitSet();
    }
    Matches matches = new Matches(dossier, word);
    if (wasWithdrawnUnseen()) {
      return matches.all();
    }
    BitSet excused =
        heldBefore && dossier.size() > 2 ? matches.unmatchedIn(kept.get(at - 1)) : new BitSet();
    long before = at > 0 ? kept.get(at - 1).number() : Math.min(triedRun, kept.getFirst().number());
    Collection<Fact.Share> judged = word.basis().map(Fact.Basis::shares).orElse(List.of());
    if (mayEndPairs(Math.max(before, word.run()), at)
        || judged.stream().anyMatch(it -> hasLeftOrLost(it.office(), it.cutoff(), at))
        || matches.offices().anyMatch(it -> !kept.get(at).report().cutoffs().containsKey(it))) {
      excused.or(matches.unmatchedIn(kept.get(at)));
    }
    return excused;
  }

  /** A withdrawal on a subject where this verdict was only pending has not replaced it. */
  private boolean wasWithdrawnUnseen() {
    return IntStream.range(0, kept.size())
        .boxed()
        .flatMap(at -> in(at).stream())
        .filter(it -> word.fit(it) != Fit.DIFFERS)
        .flatMap(
            it ->
                dossier
                    .on(it)
                    .newestThatMayHold(it)
                    .filter(newest -> newest.fit(it) == Fit.HOLDS)
                    .stream())
        .anyMatch(
            it ->
                it.serial() > word.serial() && new Standing(it.verdict(), false).finding() == null);
  }

  /** Records that still matched after the lapse may be parted by a later change. */
  private Optional<VerdictEvent> laterExcuse(int at) {
    RunSubjects before = kept.get(at - 1);
    RunSubjects run = kept.get(at);
    if (!word.confirms() || !word.hasLapsedBy(before.number()) || run.hasTheTermsOf(before)) {
      return Optional.empty();
    }
    Matches matches = new Matches(dossier, word);
    boolean disturbed =
        mayEndPairs(before.number(), at)
            || matches
                .offices()
                .anyMatch(it -> hasLeftOrLost(it, before.report().cutoffs().get(it), at));
    BitSet excused = matches.excusedIn(before);
    if (disturbed) {
      excused.or(matches.matchedIn(before));
    }
    excused.and(matches.unmatchedIn(run));
    return Optional.of(word.noting(run.number(), new Fact.Excused(excused)))
        .filter(_ -> !excused.equals(matches.excusedIn(run)));
  }

  private boolean mayEndPairs(long from, int at) {
    return dossier.view().succession().mayEndPairs(word.event(), from, kept.get(at).number());
  }

  private boolean hasLeftOrLost(String office, @Nullable Position before, int at) {
    Position now = kept.get(at).report().cutoffs().get(office);
    return before != null && (now == null || now.incarnation() != before.incarnation());
  }

  private boolean has(int at, Fit fit) {
    return in(at).stream().anyMatch(it -> word.fit(it) == fit);
  }

  private List<Sighting> in(int at) {
    return sightings.computeIfAbsent(at, _ -> dossier.sightings(word, kept.get(at)));
  }
}
