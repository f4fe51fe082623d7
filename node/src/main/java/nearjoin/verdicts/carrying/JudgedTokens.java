package nearjoin.verdicts.carrying;

import static nearjoin.cluster.resultstore.TokenDigests.UNKNOWN;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import nearjoin.cluster.log.Release;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.verdicts.model.Fact;
import nearjoin.verdicts.model.Judgement;
import nearjoin.verdicts.model.MemberList;
import nearjoin.verdicts.model.Occurrence;
import nearjoin.verdicts.model.PairGraphParts;
import nearjoin.verdicts.model.PartnerLists;
import nearjoin.verdicts.model.Reading;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.SubjectHistory;
import nearjoin.verdicts.model.Timeline;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.model.VerdictView;
import org.jspecify.annotations.Nullable;

/**
 * Finds out what a subject history's judgements are about, and whether a subject has those tokens.
 */
final class JudgedTokens {
  private final SubjectHistory subjectHistory;
  private final ReadableResults results;
  private final OfficeAnswers answers;
  private final SubjectDigests digests;
  private final List<VerdictEvent> learnt = new ArrayList<>();
  private @Nullable List<Subject.Name> names;
  private boolean waits;

  JudgedTokens(SubjectHistory subjectHistory, ReadableResults results, OfficeAnswers answers) {
    this.subjectHistory = subjectHistory;
    this.results = results;
    this.answers = answers;
    digests = new SubjectDigests(answers);
  }

  /** The events that record what it has found out. */
  List<VerdictEvent> learnt() {
    return learnt.stream().distinct().toList();
  }

  /** Whether something was left open because an office has yet to answer. */
  boolean waits() {
    return waits;
  }

  void waitIf(boolean due) {
    waits |= due;
  }

  /** See {@link PresenceCheck}. */
  void checkPresences() {
    learnt.addAll(new PresenceCheck(subjectHistory, this, answers).events(results.kept()));
  }

  /**
   * Finds the basis and the members that a judgement of 0.4.0 lacks, in the result that was judged
   * or else the oldest that shows it. Says whether it has.
   */
  boolean locate(Judgement judgement) {
    Optional<Occurrence> found =
        judgement.basis().isPresent()
            ? Optional.empty()
            : holding(judgement)
                .filter(it -> it.basis().isKnown())
                .min(Comparator.comparing(it -> it.run().number() != judgement.event().run()));
    found.ifPresent(
        it -> {
          learnt.addAll(MemberList.lacking(subjectHistory.view(), it));
          learnt.add(judgement.noting(it.run().number(), it.basis()));
        });
    return found.isPresent();
  }

  /** Learns the digests that a judgement lacks, under its own settings. */
  void record(Judgement judgement, Fact.Basis basis) {
    var _ = digest(judgement, basis.reading());
    if (judgement.byField().isEmpty()) {
      askByField(basis, basis.reading())
          .filter(it -> !it.values().isEmpty())
          .ifPresent(it -> learnt.add(judgement.noting(judgement.run(), it)));
    }
    if (judgement.byField().isEmpty()
        && judgement.texts().isEmpty()
        && basis.reading().byRole() == null
        && results.hasVersion(Release.FOURTH_VERSION)) {
      askTexts(basis, basis.reading())
          .ifPresent(it -> learnt.add(judgement.noting(judgement.run(), new Fact.Texts(it))));
    }
  }

  /** Learns a confirmed cluster's pairs now, since an erasure may leave no result that has them. */
  void recordPartners(Judgement judgement) {
    if (judgement.confirms() && subjectHistory.size() > 2 && !judgement.knowsPartners()) {
      holding(judgement)
          .findFirst()
          .map(it -> PartnerLists.of(it, subjectHistory.view()))
          .ifPresent(it -> learnt.add(judgement.noting(judgement.run(), it.toArray(Fact[]::new))));
    }
  }

  /** Learns the pairs of a cluster that was marked distinct below cluster version 4. */
  void recordAllPairs(Judgement judgement) {
    if (judgement.finding() == Verdict.Finding.DISTINCT
        && subjectHistory.size() > 2
        && judgement.event().fact(Fact.FewPartners.class).isEmpty()
        && judgement.allPairs().isEmpty()
        && results.hasVersion(Release.FOURTH_VERSION)) {
      VerdictView view = subjectHistory.view();
      holding(judgement)
          .filter(it -> hasTheJudgedPairs(it, judgement))
          .min(Comparator.comparingLong(it -> Math.abs(it.run().number() - judgement.run())))
          .map(it -> PairGraphParts.of(it, view))
          .ifPresent(
              it -> {
                learnt.addAll(it.lacking());
                learnt.add(judgement.noting(judgement.run(), it.fact()));
              });
    }
  }

  private boolean hasTheJudgedPairs(Occurrence cluster, Judgement judgement) {
    Timeline timeline = subjectHistory.view().timeline();
    return timeline
        .termsOf(judgement.rules().getFirst(), judgement.run())
        .flatMap(
            then ->
                timeline
                    .termsOf(cluster.rule(), cluster.run().number())
                    .filter(now -> now.keepsThePairsOf(then)))
        .isPresent();
  }

  /** The digest of the judged tokens under a reading, as {@link SubjectDigests#of} gives it. */
  private OptionalLong digest(Judgement judgement, Reading reading) {
    Long stored = judgement.digests().get(reading);
    if (stored != null) {
      return OptionalLong.of(stored);
    }
    OptionalLong found =
        judgement.basis().map(it -> ask(it, reading)).orElse(OptionalLong.of(UNKNOWN));
    if (found.equals(OptionalLong.of(UNKNOWN))) {
      // A version's name vouches only for the tokens that its run compared.
      found =
          holding(judgement)
              .filter(it -> showsTheTokens(it.reading(), reading))
              .filter(it -> it.basis().isKnown())
              .reduce((_, later) -> later)
              .map(it -> ask(it.basis(), reading))
              .orElse(found);
    }
    if (found.orElse(UNKNOWN) != UNKNOWN) {
      learnt.add(judgement.noting(judgement.run(), new Fact.Digest(reading, found.getAsLong())));
    }
    return found;
  }

  /** Learns whether the subject has the judgement's tokens, if the offices can tell. */
  void compare(Judgement judgement, Occurrence occurrence) {
    Fact.Basis now = occurrence.basis();
    if (!now.isKnown()) {
      return;
    }
    names = occurrence.names();
    OptionalLong current = ask(now, now.reading());
    OptionalLong judged = digest(judgement, now.reading());
    if (current.orElse(UNKNOWN) == UNKNOWN || judged.isEmpty()) {
      return;
    }
    Optional<Boolean> same =
        judged.getAsLong() == UNKNOWN
            ? underOtherReadings(judgement, now, new RevisionDoubt(answers, judgement, occurrence))
            : Optional.of(judged.equals(current));
    long versions = occurrence.subject().versions();
    same.ifPresent(
        it ->
            learnt.add(
                judgement.noting(now.run(), new Fact.Compared(now.reading(), versions, it))));
  }

  /**
   * Whether the columns that some of a run's rules read have the judged texts there. Empty until
   * the offices have answered, and false if they cannot tell.
   */
  Optional<Boolean> hasTheJudgedTexts(
      Judgement judgement, RunSubjects run, Stream<MatchSettings> rules) {
    Map<String, Position> cutoffs = run.report().cutoffs();
    Fact.ByField judged =
        judgement
            .texts()
            .or(() -> judgement.byField().filter(it -> it.reading().byRole() != null))
            .filter(_ -> names().size() == subjectHistory.size())
            .filter(_ -> names().stream().allMatch(it -> cutoffs.containsKey(it.office())))
            .orElse(null);
    if (judged == null) {
      return Optional.of(false);
    }
    List<Fact.Share> shares =
        names().stream()
            .map(Subject.Name::office)
            .distinct()
            .map(it -> new Fact.Share(it, Objects.requireNonNull(cutoffs.get(it)), 0))
            .toList();
    List<MatchSettings> all = rules.toList();
    Optional<Fact.ByField> now = digests.texts(names(), shares, judged.reading());
    waits |= now.isEmpty();
    return now.map(
        it ->
            judged.agreesWith(it, field -> all.stream().anyMatch(rule -> rule.readsField(field))));
  }

  /**
   * For when the offices no longer have the judged text. A change in fields that count now rules
   * the judgement out. Otherwise it holds if all those fields are known to have the judged tokens.
   */
  private Optional<Boolean> underOtherReadings(
      Judgement judgement, Fact.Basis now, RevisionDoubt doubt) {
    Map<Reading, Long> known = new HashMap<>(judgement.digests());
    judgement
        .bareLapse()
        .filter(it -> it.detail() != UNKNOWN)
        .ifPresent(
            it -> known.putIfAbsent(readingAt(it, judgement).orElse(now.reading()), it.detail()));
    List<Reading> unchanged = new ArrayList<>();
    for (Map.Entry<Reading, Long> stored : known.entrySet()) {
      long current = ask(now, stored.getKey()).orElse(UNKNOWN);
      if (current == UNKNOWN) {
        return Optional.empty();
      } else if (current != stored.getValue() && now.reading().covers(stored.getKey())) {
        return Optional.of(false);
      } else if (current == stored.getValue()) {
        long revised = ask(now, revised(stored.getKey(), now)).orElse(UNKNOWN);
        if (revised == UNKNOWN) {
          return Optional.empty();
        } else if (revised == current && isBeyond(doubt, stored.getKey())) {
          unchanged.add(stored.getKey());
        }
      }
    }
    boolean same =
        unchanged.stream().anyMatch(it -> showsTheTokens(it, now.reading().inRevisionOf(it)))
            || hasTheJudgedTexts(judgement, now);
    Fact.ByField judged = judgement.byField().orElse(null);
    if (!same && judged != null) {
      Reading reading = now.reading().inRevisionOf(judged.reading());
      Function<Reading, Optional<Boolean>> evidence =
          asked ->
              askByField(now, asked)
                  .filter(it -> !it.values().isEmpty())
                  .flatMap(it -> new FieldEvidence(judged, it, unchanged).sameTokensUnder(reading));
      // What only the new revision reads otherwise may or may not be an edit.
      return evidence
          .apply(judged.reading())
          .flatMap(
              agrees ->
                  agrees
                      ? evidence
                          .apply(revised(judged.reading(), now))
                          .filter(
                              it ->
                                  it
                                      && (reading.byRole() != null
                                          || isBeyond(doubt, judged.reading())))
                      : Optional.of(false));
    }
    // What 0.4.0 let lapse stays so, unless it is shown to hold.
    return same || (judgement.bareLapse().isPresent() && !waits)
        ? Optional.of(same)
        : Optional.empty();
  }

  private boolean isBeyond(RevisionDoubt doubt, Reading judged) {
    Optional<Boolean> doubtful = doubt.under(judged);
    waits |= doubtful.isEmpty();
    return !doubtful.orElse(true);
  }

  private boolean hasTheJudgedTexts(Judgement judgement, Fact.Basis now) {
    return judgement
        .texts()
        .flatMap(
            judged ->
                askTexts(now, judged.reading()).map(it -> new FieldEvidence(judged, it, List.of())))
        .filter(it -> it.textsVouchFor(now.reading()))
        .isPresent();
  }

  /**
   * Whether equal tokens under one reading are equal under the other. Fewer fields do not follow
   * from more, since a word may have moved between them. A role's tokens name their role.
   */
  private static boolean showsTheTokens(Reading known, Reading wanted) {
    return known.vouchesFor(wanted)
        && (known.byRole() != null || wanted.covers(Reading.of(known.settings().withSame(null))));
  }

  /** A stored digest vouches for a later revision only if that makes the very same tokens. */
  private static Reading revised(Reading stored, Fact.Basis now) {
    Reading later = now.reading().withoutWordSteps();
    return later.revision() > stored.revision() ? stored.inRevisionOf(later) : stored;
  }

  /** Release 0.4.0 read the tokens as the run of the lapse did, or else as the judged one. */
  private Optional<Reading> readingAt(VerdictEvent lapse, Judgement judgement) {
    return Stream.of(lapse.run(), judgement.run())
        .flatMap(run -> results.settingsOf(run).stream())
        .flatMap(settings -> settings.ofRule(judgement.event().rule()).stream())
        .map(Reading::of)
        .findFirst();
  }

  private Stream<Occurrence> holding(Judgement judgement) {
    return results.all().stream()
        .flatMap(run -> run.find(subjectHistory).stream())
        .flatMap(
            it ->
                Stream.concat(judgement.deciding(it).stream(), it.underAllRules().stream())
                    .distinct())
        .filter(it -> judgement.fitUnderItsRule(it) == Judgement.Fit.HOLDS);
  }

  private OptionalLong ask(Fact.Basis basis, Reading reading) {
    OptionalLong digest =
        names().size() < subjectHistory.size()
            ? OptionalLong.of(UNKNOWN)
            : digests.of(names(), basis.shares(), reading);
    waits |= digest.isEmpty();
    return digest;
  }

  private Optional<Fact.ByField> askByField(Fact.Basis basis, Reading reading) {
    if (names().size() < subjectHistory.size()) {
      return Optional.empty();
    }
    Optional<Fact.ByField> found = digests.byField(names(), basis.shares(), reading);
    waits |= found.isEmpty();
    return found;
  }

  private Optional<Fact.ByField> askTexts(Fact.Basis basis, Reading reading) {
    if (names().size() < subjectHistory.size()) {
      return Optional.empty();
    }
    Optional<Fact.ByField> found = digests.texts(names(), basis.shares(), reading);
    waits |= found.isEmpty();
    return found.filter(it -> !it.values().isEmpty());
  }

  private List<Subject.Name> names() {
    names = names == null ? subjectHistory.names() : names;
    return names;
  }
}
