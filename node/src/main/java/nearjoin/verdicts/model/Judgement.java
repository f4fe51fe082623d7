package nearjoin.verdicts.model;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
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
  private final Timeline timeline;
  private @Nullable Verdict verdict;
  private Fact.@Nullable Basis basis;
  private final Map<Reading, Long> digests = new HashMap<>();
  private Fact.@Nullable ByField byField;
  private Fact.@Nullable ByField texts;
  private Fact.@Nullable AllPairs allPairs;
  private final Map<Versions, Boolean> compared = new HashMap<>();

  /** What the auditor saw under each of its rules but the first. */
  private final Map<String, Versions> underOtherRules = new HashMap<>();

  /** Its own versions, and those to which 0.4.0 carried it without noting the reading. */
  private final Set<Long> underAnyReading;

  /** Its own versions, and those to which its history says that it was carried. */
  private final Set<Long> announced;

  private VerdictHistory.@Nullable Numbered lapse;
  private final NavigableMap<Long, List<Presence>> presences = new TreeMap<>();
  private @Nullable Map<Integer, List<Integer>> partners;
  private Map<Integer, Integer> onePartner = Map.of();
  private boolean erased;

  /** The run in which it was given, or last returned. */
  private long heldSince;

  /** The times before that, and those of the judgements to the same effect that it has replaced. */
  private final List<Span> heldEarlier = new ArrayList<>();

  /** The latest run when one of its records was erased, if it had not lapsed by then. */
  private long heldUntil;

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

  private record Versions(Reading reading, long hash) {}

  Judgement(VerdictHistory.Numbered given, Timeline timeline) {
    this.timeline = timeline;
    event = given.event();
    serial = given.serial();
    verdict = event.verdict();
    underAnyReading = new HashSet<>(Set.of(event.versions()));
    announced = new HashSet<>(Set.of(event.versions()));
    heldSince = run();
    event.facts().forEach(it -> learn(it, run()));
    Iterator<String> rules =
        event.fact(Fact.Rules.class).stream().flatMap(it -> it.names().stream().skip(1)).iterator();
    for (Fact fact : event.facts()) {
      if (fact instanceof Fact.Compared seen) {
        underOtherRules.put(rules.next(), new Versions(seen.reading(), seen.versions()));
      }
    }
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

  public boolean hasLapsedBy(long run) {
    return lapse != null && lapse.event().run() <= run;
  }

  public long heldSince() {
    return heldSince;
  }

  /**
   * The first run without it, or {@link Long#MAX_VALUE}. An erasure takes a subject out of earlier
   * runs too, and so its lapse is logged for one in which the judgement still held.
   */
  public long heldBefore() {
    return lapse == null ? Long.MAX_VALUE : Math.max(lapse.event().run(), heldUntil + 1);
  }

  /**
   * The run, up to one, since which it has not held. That is {@link Long#MAX_VALUE} if it held in
   * that run, and empty if it was given later.
   */
  public OptionalLong endAsOf(long run) {
    return spans()
        .filter(it -> it.since() <= run)
        .mapToLong(it -> it.before() > run ? Long.MAX_VALUE : it.before())
        .max();
  }

  /** The rules that had its records together when it was given. */
  public List<String> rules() {
    return event.fact(Fact.Rules.class).map(Fact.Rules::names).orElse(List.of(event.rule()));
  }

  /** Takes one of its {@link #rules}. */
  public Optional<Reading> readingUnder(String rule) {
    return rule.equals(rules().getFirst())
        ? event.fact(Fact.Basis.class).or(this::basis).map(Fact.Basis::reading)
        : Optional.ofNullable(underOtherRules.get(rule)).map(Versions::reading);
  }

  /** What the leader last logged of its records, up to a run. */
  public Optional<List<Presence>> presencesIn(long run) {
    return Optional.ofNullable(presences.floorEntry(run)).map(Map.Entry::getValue);
  }

  public boolean knowsPartners() {
    return partners != null;
  }

  /** Those of a cluster's record, by their places among {@link SubjectHistory#names}. */
  public Optional<List<Integer>> partnersOf(int place) {
    return Optional.ofNullable(partners).map(it -> it.get(place));
  }

  /** For a record whose partners are not all known. */
  public Optional<Integer> onePartnerOf(int place) {
    return Optional.ofNullable(onePartner.get(place));
  }

  public boolean isAnnouncedOn(Occurrence occurrence) {
    return announced.contains(deciding(occurrence).getFirst().subject().versions());
  }

  /**
   * The subject under those of its {@link #rules} that still have it, or else under all that do. So
   * a new rule beside them ends no verdict.
   */
  public List<Occurrence> deciding(Occurrence occurrence) {
    List<Occurrence> all = occurrence.underAllRules();
    List<Occurrence> own = all.stream().filter(it -> rules().contains(it.rule())).toList();
    return own.isEmpty() ? all : own;
  }

  /** It is the same under all rules, since any that is {@link #deciding} can rule it out. */
  public Fit fit(Occurrence occurrence) {
    List<Fit> fits = deciding(occurrence).stream().map(this::fitUnderItsRule).toList();
    return Stream.of(Fit.DIFFERS, Fit.UNKNOWN).filter(fits::contains).findFirst().orElse(Fit.HOLDS);
  }

  public Fit fitUnderItsRule(Occurrence occurrence) {
    long versions = occurrence.subject().versions();
    boolean named =
        underAnyReading.contains(versions)
            && event
                .fact(Fact.Basis.class)
                .filter(it -> it.mayHaveChangedUnseenSince(occurrence, timeline))
                .isEmpty();
    return named ? Fit.HOLDS : fit(versions, occurrence.basis());
  }

  private Fit fit(long versions, Fact.Basis other) {
    if (basis != null && (basis.spans(other, timeline) || basis.reachesBackTo(other, timeline))) {
      return Fit.HOLDS;
    }
    Boolean same = compared.get(new Versions(other.reading(), versions));
    if (same != null) {
      return same ? Fit.HOLDS : Fit.DIFFERS;
    }
    boolean cannotHold =
        erased
            || (basis == null
                && bareLapse().filter(it -> it.detail() == TokenDigests.UNKNOWN).isPresent());
    return cannotHold ? Fit.DIFFERS : Fit.UNKNOWN;
  }

  /**
   * Whether a later judgement is about the same tokens, under any of its rules and against none.
   */
  Fit fit(Judgement later) {
    long versions = later.event.versions();
    if (later.basis == null) {
      return announced.contains(versions) ? Fit.HOLDS : Fit.DIFFERS;
    }
    List<Fit> fits = new ArrayList<>();
    fits.add(underAnyReading.contains(versions) ? Fit.HOLDS : fit(versions, later.basis));
    for (Versions seen : later.underOtherRules.values()) {
      Optional.ofNullable(compared.get(seen))
          .or(() -> Optional.of(true).filter(_ -> underAnyReading.contains(seen.hash())))
          .ifPresent(same -> fits.add(same ? Fit.HOLDS : Fit.DIFFERS));
    }
    return Stream.of(Fit.DIFFERS, Fit.HOLDS).filter(fits::contains).findFirst().orElse(Fit.UNKNOWN);
  }

  /** See {@link Timeline#follows}. */
  boolean follows(Judgement earlier) {
    return timeline.follows(event, earlier.event);
  }

  /** Whether the two were given under rules side by side, neither in sight of the other. */
  boolean isApartFrom(Judgement other) {
    return !(serial > other.serial ? follows(other) : other.follows(this));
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
    presences.putAll(replaced.presences.headMap(run(), false));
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

      if (carries && lapse != null) {
        heldEarlier.add(new Span(heldSince, heldBefore()));

        heldSince = later.run();
      }
      lapse = carries ? null : numbered;
    }
    later.facts().forEach(it -> learn(it, later.run()));
  }

  private void learn(Fact fact, long run) {
    switch (fact) {
      case Fact.Basis found -> basis = found.isKnown() ? found : basis;
      case Fact.Digest(Reading reading, long value) -> digests.put(reading, value);
      case Fact.ByField found -> byField = found;
      case Fact.Texts found -> texts = found.digests();
      case Fact.Compared(Reading reading, long versions, boolean same) ->
          compared.put(new Versions(reading, versions), same);
      case Fact.Presences found -> presences.put(run, found.byPlace());
      case Fact.FewPartners found -> partners = found.byPlace();
      case Fact.OnePartner found -> onePartner = found.byPlace();
      case Fact.AllPairs found -> allPairs = found;
      default -> {}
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

  public VerdictEvent carriedTo(Occurrence occurrence) {
    Occurrence now = deciding(occurrence).getFirst();
    long versions = now.subject().versions();
    Fact same = new Fact.Compared(now.reading(), versions, true);
    return next(VerdictEvent.Kind.CARRIED, versions, event.versions(), now.run(), List.of(same));
  }

  public VerdictEvent lapsedIn(RunSubjects run, List<Fact> facts) {
    return next(VerdictEvent.Kind.LAPSED, event.versions(), 0, run, facts);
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
