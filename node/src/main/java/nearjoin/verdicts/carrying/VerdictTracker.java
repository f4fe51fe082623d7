package nearjoin.verdicts.carrying;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.log.Release;
import nearjoin.verdicts.model.Fact;
import nearjoin.verdicts.model.Judgement;
import nearjoin.verdicts.model.Judgement.Fit;
import nearjoin.verdicts.model.Occurrence;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.SubjectHistory;
import nearjoin.verdicts.model.VerdictEvent;

/** Follows one verdict through the kept runs, and tells when it has lapsed or was carried. */
final class VerdictTracker {
  private final SubjectHistory subjectHistory;
  private final Judgement judgement;
  private final ReadableResults results;

  /** Oldest first. */
  private final List<RunSubjects> kept;

  VerdictTracker(SubjectHistory subjectHistory, Judgement judgement, ReadableResults results) {
    this.subjectHistory = subjectHistory;
    this.judgement = judgement;
    this.results = results;
    kept = results.kept();
  }

  /** True of a verdict on an interim result. */
  boolean awaitsALaterRun() {
    return judgement.lapse().isEmpty() && isNewerThanAllRuns();
  }

  /** The next event that is due. */
  Optional<VerdictEvent> next() {
    if (isNewerThanAllRuns()) {
      return Optional.empty();
    }
    Optional<Occurrence> now = kept.getLast().find(subjectHistory);
    Fit fit = now.map(judgement::fit).orElse(Fit.DIFFERS);
    if (fit == Fit.HOLDS) {
      return now.filter(it -> judgement.lapse().isPresent() || !judgement.isAnnouncedOn(it))
          .map(judgement::carriedTo);
    }
    int since = kept.size() - 1;
    while (since > 0 && kept.get(since - 1).number() >= judgement.run() && !holdsIn(since - 1)) {
      since--;
    }
    long lastHeld = since > 0 && holdsIn(since - 1) ? kept.get(since - 1).number() : 0;
    boolean logged = judgement.lapse().isPresent() && !judgement.hasLapsedBy(lastHeld);
    return logged || fit == Fit.UNKNOWN
        ? Optional.empty()
        : Optional.of(judgement.lapsedIn(kept.get(since), factsOfLapse()));
  }

  /** A voter of 0.6.0 would take a lapse without facts for a fix. */
  private List<Fact> factsOfLapse() {
    BitSet all = new BitSet();
    all.set(0, subjectHistory.size());
    return results.hasVersion(Release.FIFTH_VERSION) ? List.of() : List.of(new Fact.Excused(all));
  }

  private boolean isNewerThanAllRuns() {
    return kept.isEmpty() || kept.getLast().number() < judgement.run();
  }

  private boolean holdsIn(int at) {
    return kept.get(at).find(subjectHistory).map(judgement::fit).orElse(Fit.DIFFERS) == Fit.HOLDS;
  }
}
