package nearjoin.cluster.verdicts.model;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.cluster.resultstore.TokenDigests;
import nearjoin.records.tokens.Rule;
import org.jspecify.annotations.Nullable;

/**
 * An auditor's verdict, assignment or withdrawal, with all that is known of the tokens that it is
 * about. It changes only while {@link Judgements} goes through the events.
 */
public final class Judgement {
  private final VerdictEvent event;
  private final long serial;
  private @Nullable Verdict verdict;
  private Fact.@Nullable Basis basis;
  private final Map<Reading, Long> digests;
  private Fact.@Nullable ByField byField;
  private Fact.@Nullable ByField texts;
  private Fact.@Nullable AllPairs allPairs;
  private final Map<Versions, Boolean> compared;

  /** Its own versions, and those to which 0.4.0 carried it without noting the reading. */
  private final Set<Long> underAnyReading;

  /** Its own versions, and those to which its history says that it was carried. */
  private final Set<Long> announced;

  private VerdictHistory.@Nullable Numbered lapse;
  private LapseFacts lapseFacts = new LapseFacts();
  private boolean erased;

  /** The run in which it was given, or last returned. */
  private long heldSince;

  /** The times before that, and those of the judgements to the same effect that it has replaced. */
  private final List<Span> heldEarlier = new ArrayList<>();

  /** The runs after which it has lapsed before, and not through new terms. */
  private final List<Long> lastBeforeEdits = new ArrayList<>();

  /** The latest run when one of its records was erased, if it had not lapsed by then. */
  private long heldUntil;

  /**
   * Its lapses that have ended, and those of the judgements to the same effect that it has
   * replaced.
   */
  private final List<EndedLapse> endedLapses = new ArrayList<>();

  /** The verdict of distinct on a cluster of two that this one repeats within a larger cluster. */
  private @Nullable Judgement repeated;

  /** Whether a subject has the tokens that a judgement is about. */
  public enum Fit {
    HOLDS,
    DIFFERS,
    UNKNOWN
  }

  /** From one run on, and up to but not in another. */
  private record Span(long since, long before) {}

  /** A judgement as it was while it had lapsed, which was so up to but not in a run. */
  private record EndedLapse(Judgement judgement, long before) {}

  private record Versions(Reading reading, long hash) {}

  Judgement(VerdictHistory.Numbered given) {
    event = given.event();
    serial = given.serial();
    verdict = event.verdict();
    basis = event.fact(Fact.Basis.class).filter(Fact.Basis::isKnown).orElse(null);
    allPairs = event.fact(Fact.AllPairs.class).orElse(null);
    digests = new HashMap<>();
    compared = new HashMap<>();
    underAnyReading = new HashSet<>(Set.of(event.versions()));
    announced = new HashSet<>(Set.of(event.versions()));
    heldSince = run();
    for (Fact fact : event.facts()) {
      if (fact instanceof Fact.OfLapse partners) {
        lapseFacts.add(run(), partners);
      }
    }
  }

  /** A copy that keeps the present lapse, and shares what is yet to be learnt of the tokens. */
  private Judgement(Judgement lapsed) {
    event = lapsed.event;
    serial = lapsed.serial;
    verdict = lapsed.verdict;
    basis = lapsed.basis;
    digests = lapsed.digests;
    byField = lapsed.byField;
    texts = lapsed.texts;
    allPairs = lapsed.allPairs;
    compared = lapsed.compared;
    underAnyReading = lapsed.underAnyReading;
    announced = lapsed.announced;
    lapse = lapsed.lapse;
    lapseFacts = lapsed.lapseFacts;
    erased = lapsed.erased;
    heldSince = lapsed.heldSince;
    heldEarlier.addAll(lapsed.heldEarlier);
    lastBeforeEdits.addAll(lapsed.lastBeforeEdits);
    heldUntil = lapsed.heldUntil;
    repeated = lapsed.repeated;
  }

  /** The judgement with the lapse that it had in a run, though it may have returned since. */
  Judgement asOf(long run) {
    return hasLapsedBy(run)
        ? this
        : endedLapses.reversed().stream()
            .filter(it -> it.judgement().hasLapsedBy(run) && run < it.before())
            .map(EndedLapse::judgement)
            .findFirst()
            .orElse(this);
  }

  public VerdictEvent event() {
    return event;
  }

  public long serial() {
    return serial;
  }

  /** With its latest assignee. Null for a withdrawal. */
  public @Nullable Verdict verdict() {
    return verdict;
  }

  /** Release 0.4.0 did not mark its assignments, so those count as verdicts and withdrawals. */
  boolean onlyAssigns() {
    return event.fact(Fact.Assigned.class).isPresent() && !isContested();
  }

  boolean isRepeatedBy(Judgement later) {
    return verdict != null
        && finding() != null
        && later.onlyAssigns()
        && verdict.differsOnlyInAssigneeFrom(later.verdict);
  }

  void takeAssigneeOf(Judgement assignment) {
    verdict = assignment.verdict;
  }

  public Verdict.@Nullable Finding finding() {
    return verdict == null ? null : verdict.finding();
  }

  public boolean confirms() {
    return finding() == Verdict.Finding.DUPLICATE && !isContested();
  }

  /** The verdict of distinct on a whole cluster that this is, or upholds. */
  Optional<Judgement> distinctOnACluster() {
    return Optional.ofNullable(event.givesACluster(Verdict.Finding.DISTINCT) ? this : repeated);
  }

  boolean isContested() {
    return event.fact(Fact.Contested.class).isPresent();
  }

  public long run() {
    return event.runOnShow();
  }

  /**
   * Empty for a judgement of 0.4.0, or one on records of several cutoffs, until a kept run has
   * told.
   */
  public Optional<Fact.Basis> basis() {
    return Optional.ofNullable(basis);
  }

  public Map<Reading, Long> digests() {
    return Collections.unmodifiableMap(digests);
  }

  public Optional<Fact.ByField> byField() {
    return Optional.ofNullable(byField);
  }

  /** See {@link Fact.Texts}. */
  public Optional<Fact.ByField> texts() {
    return Optional.ofNullable(texts);
  }

  public Optional<Fact.AllPairs> allPairs() {
    return Optional.ofNullable(allPairs);
  }

  /** Whether one of its records has been erased since. */
  public boolean isErased() {
    return erased;
  }

  /** The event by which it lapsed, unless it has been carried since. */
  public Optional<VerdictHistory.Numbered> lapse() {
    return Optional.ofNullable(lapse);
  }

  /** Release 0.4.0 noted a digest with a lapse, but not its reading, nor who was excused. */
  public Optional<VerdictEvent> bareLapse() {
    return lapse().map(VerdictHistory.Numbered::event).filter(it -> it.facts().isEmpty());
  }

  /** That of a confirmation, until the leader has logged whom new terms may have parted since. */
  public Optional<VerdictEvent> unexaminedLapse() {
    return bareLapse().filter(_ -> confirms() && !lapseFacts.tellsOfAnyRun());
  }

  public boolean hasLapsedBy(long run) {
    return lapse != null && lapse.event().run() <= run;
  }

  public long heldSince() {
    return heldSince;
  }

  /** For one that has lapsed, the last run in which it is known to have held. */
  public long lastHeld() {
    return Math.max(heldSince, lapseFacts.lastHeld());
  }

  public List<Long> lastBeforeEdits() {
    return List.copyOf(lastBeforeEdits);
  }

  /**
   * The first run without it, or {@link Long#MAX_VALUE}. An erasure takes a subject out of earlier
   * runs too, and so its lapse is logged for one in which the judgement still held.
   */
  public long heldBefore() {
    return lapse == null ? Long.MAX_VALUE : heldBefore(lapse.event().run());
  }

  /** The same, for a lapse that is about to be logged for a run. */
  public long heldBefore(long lapsedIn) {
    return Math.max(lapsedIn, heldUntil + 1);
  }

  /** Whether it held in the last run before one, whatever has become of it since. */
  boolean heldJustBefore(long run) {
    return spans().anyMatch(it -> it.since() < run && run <= it.before());
  }

  public LapseFacts lapseFacts() {
    return lapseFacts;
  }

  public boolean isAnnouncedOn(long versions) {
    return announced.contains(versions);
  }

  public Fit fit(Occurrence occurrence) {
    long versions = occurrence.subject().versions();
    boolean named =
        underAnyReading.contains(versions)
            && event
                .fact(Fact.Basis.class)
                .filter(it -> it.mayHaveChangedUnseenSince(occurrence))
                .isEmpty();
    return named ? Fit.HOLDS : fit(versions, occurrence.basis());
  }

  private Fit fit(long versions, Fact.Basis other) {
    if (basis != null && (basis.spans(other) || basis.reachesBackTo(other))) {
      return Fit.HOLDS;
    }
    Boolean same = compared.get(new Versions(other.reading(), versions));
    if (same != null) {
      return same ? Fit.HOLDS : Fit.DIFFERS;
    }
    boolean cannotHold =
        erased
            || (basis == null
                ? bareLapse().filter(it -> it.detail() == TokenDigests.UNKNOWN).isPresent()
                : other.isKnown() && basis.isAcrossALossFrom(other.shares()));
    return cannotHold ? Fit.DIFFERS : Fit.UNKNOWN;
  }

  /** Whether a later judgement is about the same tokens. */
  boolean isReplacedBy(Judgement later) {
    long versions = later.event.versions();
    return later.basis == null
        ? announced.contains(versions)
        : underAnyReading.contains(versions) || fit(versions, later.basis) == Fit.HOLDS;
  }

  /**
   * Whether a later judgement on the same tokens leaves room for this one: it read them otherwise,
   * so under this one's settings it may be about another text. A withdrawal never does.
   */
  boolean outlasts(Judgement later) {
    if (basis == null
        || later.basis == null
        || (later.finding() == null && !later.event.isAnAssignment())) {
      return false;
    }
    return !later.basis.reading().vouchesFor(basis.reading());
  }

  /** What is known of the tokens of a judgement that this one replaces is true of its own. */
  void takeOverFrom(Judgement replaced) {
    announced.addAll(replaced.announced);
    if (finding() == Verdict.Finding.DISTINCT && !event.isKnownToBeOnACluster()) {
      repeated = replaced.distinctOnACluster().orElse(repeated);
    }
    if (replaced.finding() != null && replaced.confirms() == confirms()) {
      replaced
          .spans()
          .forEach(it -> heldEarlier.add(new Span(it.since(), Math.min(it.before(), run()))));
    }
    if (finding() != null && replaced.finding() == finding() && !isContested()) {
      endedLapses.addAll(replaced.endedLapses);
      keepLapseOf(replaced, run());
    }
    if (basis == null) {
      underAnyReading.addAll(replaced.announced);
      return;
    }
    Reading reading = basis.reading();
    replaced.underAnyReading.forEach(it -> compared.put(new Versions(reading, it), true));
    replaced.compared.forEach(
        (versions, same) -> {
          if (versions.reading().equals(reading)) {
            compared.put(versions, same);
          }
        });
  }

  /** Takes any later event of the voters' own that has this judgement's key. */
  void apply(VerdictHistory.Numbered numbered) {
    VerdictEvent later = numbered.event();
    boolean carries = later.kind() == VerdictEvent.Kind.CARRIED && !later.isHidden();
    long about = carries ? later.detail() : later.versions();
    if (later.kind() == VerdictEvent.Kind.NOTES_ERASED) {
      erased |= later.erasesARecord();
      heldUntil =
          later.erasesARecord() && lapse == null && heldUntil == 0 ? later.run() : heldUntil;
      return;
    } else if (later.facts().isEmpty() ? !announced.contains(about) : about != event.versions()) {
      return;
    } else if (later.fact(Fact.About.class).filter(it -> it.run() != run()).isPresent()) {
      return;
    }
    if (carries) {
      announced.add(later.versions());
      if (later.facts().isEmpty()) {
        underAnyReading.add(later.versions());
      }
    }
    if (!later.isHidden()) {
      keepLapseOf(this, later.run());
      if (carries && lapse != null) {
        heldEarlier.add(new Span(heldSince, heldBefore()));
        if (lapseFacts.lastHeld() > 0 && !lapseFacts.hasEverParted()) {
          lastBeforeEdits.add(lapseFacts.lastHeld());
        }
        heldSince = later.run();
      }
      lapse = carries ? null : numbered;
      lapseFacts = lapseFacts.anew();
    }
    for (Fact fact : later.facts()) {
      switch (fact) {
        case Fact.Basis found -> basis = found;
        case Fact.Digest(Reading reading, long value) -> digests.put(reading, value);
        case Fact.ByField found -> byField = found;
        case Fact.Texts found -> texts = found.digests();
        case Fact.Compared(Reading reading, long versions, boolean same) ->
            compared.put(new Versions(reading, versions), same);
        case Fact.OfLapse found -> lapseFacts.add(later.run(), found);
        case Fact.AllPairs found -> allPairs = found;
        case Fact.Assigned _,
            Fact.Pairs _,
            Fact.Members _,
            Fact.About _,
            Fact.Contested _,
            Fact.OnAClusterOfTwo _,
            Fact.BesideOutdated _ -> {}
      }
    }
  }

  /** An event that only records facts about this judgement. */
  public VerdictEvent noting(long run, Fact... facts) {
    return VerdictEvent.noting(
        event.key(),
        event.versions(),
        run,
        Stream.concat(Stream.of(facts), Stream.of(new Fact.About(run()))).toArray(Fact[]::new));
  }

  public VerdictEvent carriedTo(Occurrence now) {
    long versions = now.subject().versions();
    Fact same = new Fact.Compared(now.reading(), versions, true);
    return next(VerdictEvent.Kind.CARRIED, versions, event.versions(), now.run(), List.of(same));
  }

  public VerdictEvent lapsedIn(RunSubjects run, List<Fact> facts) {
    return next(VerdictEvent.Kind.LAPSED, event.versions(), 0, run, facts);
  }

  private void keepLapseOf(Judgement judgement, long before) {
    if (judgement.lapse != null) {
      endedLapses.add(new EndedLapse(new Judgement(judgement), before));
    }
  }

  private Stream<Span> spans() {
    return Stream.concat(heldEarlier.stream(), Stream.of(new Span(heldSince, heldBefore())));
  }

  private VerdictEvent next(
      VerdictEvent.Kind kind, long versions, long detail, RunSubjects run, List<Fact> facts) {
    Instant at = Instant.ofEpochMilli(run.report().finishedAtMillis());
    return new VerdictEvent(
        event.key(),
        kind,
        versions,
        detail,
        event.size(),
        List.of(),
        run.number(),
        "",
        at,
        null,
        Rule.NONE,
        Stream.concat(facts.stream(), Stream.of(new Fact.About(run()))).toList());
  }
}
