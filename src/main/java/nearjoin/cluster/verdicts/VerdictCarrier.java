package nearjoin.cluster.verdicts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.cluster.resultstore.TokenDigests;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.results.query.Result;

/**
 * The leader's pass after a publication. For each verdict whose versions the new run does not name,
 * it asks the offices for digests of the tokens then and now. If they are equal the verdict is
 * carried over. If not it lapses, and keeps its digest in case those tokens come back.
 */
final class VerdictCarrier {
  private static final int HISTORIES_IN_A_BATCH = 10_000;

  private final VerdictStore store;

  /** Those that a voter still has, newest first. */
  private final List<RunSubjects> kept;

  private final RunSubjects latest;
  private final long lastLateSerial;

  /** The anchors of the verdicts that are yet to be carried or to lapse. */
  private long[] pending;

  /** A subject in a run, and the rule under which its tokens are read. */
  record Sighting(RunSubjects run, Subject subject, String rule) {
    Sighting(RunSubjects run, Subject subject) {
      this(run, subject, run.rule(subject));
    }

    Sighting readUnder(String other) {
      return new Sighting(run, subject, other);
    }
  }

  /**
   * A verdict that does not hold in the latest run, with where it held last and its subject now.
   */
  private record Case(
      VerdictHistory history,
      VerdictHistory.Standing standing,
      Optional<Sighting> then,
      Optional<Sighting> now,
      List<Handover> handovers) {
    Stream<Sighting> sightings() {
      return Stream.concat(
          Stream.of(then, now).flatMap(Optional::stream),
          handovers.stream().flatMap(Handover::sightings));
    }

    boolean waitsFor(SubjectDigests digests) {
      return sightings().map(digests::of).anyMatch(OptionalLong::isEmpty);
    }
  }

  VerdictCarrier(VerdictStore store, List<RunSubjects> kept, VerdictView view)
      throws InterruptedException {
    this.store = store;
    this.kept = kept;
    latest = kept.getFirst();
    lastLateSerial = view.head().lastLateSerial();
    pending = ComputePool.apart(() -> UncarriedVerdicts.anchors(view, latest, lastCarriedTo(view)));
  }

  /** Whether it can go on with a pass, instead of a new carrier searching all verdicts again. */
  boolean fits(List<RunSubjects> runs, VerdictView view) {
    return kept.stream()
            .map(RunSubjects::report)
            .toList()
            .equals(runs.stream().map(RunSubjects::report).toList())
        && lastLateSerial == view.head().lastLateSerial();
  }

  /** Returns the offices that did not answer. Their verdicts are left for another call. */
  Set<String> carry() throws InterruptedException {
    Set<String> absent = new TreeSet<>();
    LongStream.Builder left = LongStream.builder();
    for (int from = 0; from < pending.length; from += HISTORIES_IN_A_BATCH) {
      settle(
              Arrays.copyOfRange(
                  pending, from, Math.min(pending.length, from + HISTORIES_IN_A_BATCH)),
              absent)
          .forEach(left);
    }
    pending = VerdictView.distinct(left.build());
    return absent;
  }

  /** Empty if that run is gone, or an office has accepted a loss since. */
  private Result lastCarriedTo(VerdictView view) {
    return kept.stream()
        .filter(it -> it.report().run() == view.head().carriedRun())
        .filter(it -> it.report().facts().losses().equals(latest.report().facts().losses()))
        .map(RunSubjects::result)
        .findAny()
        .orElse(Result.EMPTY);
  }

  /** Returns the anchors of those that wait for an office. */
  private LongStream settle(long[] anchors, Set<String> absent) throws InterruptedException {
    while (true) {
      VerdictView view = store.view();
      List<Case> cases =
          Arrays.stream(anchors)
              .parallel()
              .boxed()
              .flatMap(anchor -> view.anchoredAt(anchor).stream())
              .flatMap(it -> casesOf(it, view).stream())
              .toList();

      SubjectDigests digests = new SubjectDigests(store.context(), latest.report().settings());
      cases.stream().flatMap(Case::sightings).forEach(digests::want);
      digests.ask(absent);
      List<VerdictEvent> events = events(cases, digests);
      if (store.append(view, latest.report().run(), events) == events.size()) {
        return cases.stream()
            .filter(it -> it.waitsFor(digests))
            .mapToLong(it -> it.history().key().anchor());
      }
    }
  }

  /**
   * A verdict is handed over before it lapses, so a pass that breaks off loses none. Of several for
   * one new rule, the newest counts.
   */
  private List<VerdictEvent> events(List<Case> cases, SubjectDigests digests) {
    List<VerdictEvent> events = new ArrayList<>();
    Set<Subject.Key> handedOver = new HashSet<>();
    cases.stream()
        .filter(it -> !it.waitsFor(digests))
        .sorted(Comparator.comparingLong(it -> -it.history().revision()))
        .forEachOrdered(
            one -> {
              one.handovers().stream()
                  .flatMap(it -> it.event(digests).stream())
                  .filter(it -> handedOver.add(it.key()))
                  .forEach(events::add);
              outcome(one, digests).ifPresent(events::add);
            });
    return events;
  }

  private List<Case> casesOf(VerdictHistory history, VerdictView view) {
    Optional<Subject> found =
        history.standing().isEmpty() ? Optional.empty() : latest.find(history);
    Optional<Sighting> unjudged =
        found.filter(it -> history.on(it) == null).map(it -> new Sighting(latest, it));
    return history.uncarried(found).stream()
        .map(
            standing -> {
              Optional<Sighting> then = lastSeen(history, standing);
              List<Handover> handovers =
                  then.map(it -> Handover.allOf(history, standing.verdict(), it, latest, view))
                      .orElse(List.of());
              return new Case(history, standing, then, unjudged, handovers);
            })
        .toList();
  }

  private Optional<Sighting> lastSeen(VerdictHistory history, VerdictHistory.Standing standing) {
    return kept.stream()
        .skip(1)
        .flatMap(run -> run.find(history).map(it -> new Sighting(run, it)).stream())
        .filter(it -> standing.versions().contains(it.subject().versions()))
        .findFirst();
  }

  private Optional<VerdictEvent> outcome(Case one, SubjectDigests digests) {
    long then = one.then().map(it -> digests.of(it).orElseThrow()).orElse(TokenDigests.UNKNOWN);
    long now = one.now().map(it -> digests.of(it).orElseThrow()).orElse(TokenDigests.UNKNOWN);
    VerdictEvent lapse = one.standing().lapse();
    long judged = then == TokenDigests.UNKNOWN && lapse != null ? lapse.detail() : then;
    long oldVersions = one.standing().versions().iterator().next();
    if (judged != TokenDigests.UNKNOWN && judged == now) {
      long versions = one.now().orElseThrow().subject().versions();
      return Optional.of(
          one.history().next(VerdictEvent.Kind.CARRIED, versions, oldVersions, latest.report()));
    }
    return Optional.of(
            one.history().next(VerdictEvent.Kind.LAPSED, oldVersions, judged, latest.report()))
        .filter(_ -> lapse == null);
  }
}
