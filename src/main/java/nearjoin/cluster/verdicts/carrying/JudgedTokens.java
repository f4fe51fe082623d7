package nearjoin.cluster.verdicts.carrying;

import static nearjoin.cluster.resultstore.TokenDigests.UNKNOWN;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import nearjoin.cluster.verdicts.findings.Corrections;
import nearjoin.cluster.verdicts.findings.Matches;
import nearjoin.cluster.verdicts.findings.OfficeAnswers;
import nearjoin.cluster.verdicts.model.Dossier;
import nearjoin.cluster.verdicts.model.Fact;
import nearjoin.cluster.verdicts.model.MemberList;
import nearjoin.cluster.verdicts.model.Reading;
import nearjoin.cluster.verdicts.model.RunSubjects;
import nearjoin.cluster.verdicts.model.Sighting;
import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.cluster.verdicts.model.VerdictEvent;
import nearjoin.cluster.verdicts.model.Word;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import org.jspecify.annotations.Nullable;

/** Finds out what a dossier's words are about, and whether a subject has those tokens. */
final class JudgedTokens {
  private final Dossier dossier;
  private final ReadableResults results;
  private final OfficeAnswers answers;
  private final SubjectDigests digests;
  private final List<VerdictEvent> learnt = new ArrayList<>();
  private @Nullable List<Subject.Name> names;
  private boolean waits;

  JudgedTokens(Dossier dossier, ReadableResults results, OfficeAnswers answers) {
    this.dossier = dossier;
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

  /**
   * Finds the basis and the members that a word of 0.4.0 lacks, in the result that was judged or
   * else the oldest that shows it. Says whether it has.
   */
  boolean locate(Word word) {
    Optional<Sighting> found =
        word.basis().isPresent()
            ? Optional.empty()
            : holding(word)
                .filter(it -> it.basis().isKnown())
                .min(Comparator.comparing(it -> it.run().number() != word.event().run()));
    found.ifPresent(
        it -> {
          learnt.addAll(MemberList.lacking(dossier.view(), it));
          learnt.add(word.noting(it.run().number(), it.basis()));
        });
    return found.isPresent();
  }

  /** Learns the digests that a word lacks, under its own settings. */
  void record(Word word, Fact.Basis basis) {
    var _ = digest(word, basis.reading());
    if (word.byField().isEmpty()) {
      askByField(basis, basis.reading())
          .filter(it -> !it.values().isEmpty())
          .ifPresent(it -> learnt.add(word.noting(word.run(), it)));
    }
  }

  /** Learns a confirmed cluster's pairs now, since an erasure may leave no result that has them. */
  void recordPartners(Word word) {
    if (word.confirms() && dossier.size() > 2 && !word.lapseFacts().knowsPartners()) {
      holding(word)
          .reduce((_, later) -> later)
          .map(it -> new Matches(dossier, word).partnersIn(List.of(it)))
          .ifPresent(it -> learnt.add(word.noting(word.run(), it.toArray(Fact[]::new))));
    }
  }

  /** The digest of the judged tokens under a reading, as {@link SubjectDigests#of} gives it. */
  private OptionalLong digest(Word word, Reading reading) {
    Long stored = word.digests().get(reading);
    if (stored != null) {
      return OptionalLong.of(stored);
    }
    OptionalLong found = word.basis().map(it -> ask(it, reading)).orElse(OptionalLong.of(UNKNOWN));
    if (found.equals(OptionalLong.of(UNKNOWN))) {
      // A version's name vouches only for the tokens that its run compared.
      found =
          holding(word)
              .filter(it -> it.reading().vouchesFor(reading.inRevisionOf(it.reading())))
              .filter(it -> it.basis().isKnown())
              .reduce((_, later) -> later)
              .map(it -> ask(it.basis(), reading))
              .orElse(found);
    }
    if (found.orElse(UNKNOWN) != UNKNOWN) {
      learnt.add(word.noting(word.run(), new Fact.Digest(reading, found.getAsLong())));
    }
    return found;
  }

  /** Learns whether the subject has the word's tokens, if the offices can tell. */
  void compare(Word word, Sighting sighting) {
    Fact.Basis now = sighting.basis();
    if (!now.isKnown()) {
      return;
    }
    names = sighting.names();
    OptionalLong current = ask(now, now.reading());
    OptionalLong judged = digest(word, now.reading());
    if (current.orElse(UNKNOWN) == UNKNOWN || judged.isEmpty()) {
      return;
    }
    Optional<Boolean> same =
        judged.getAsLong() == UNKNOWN
            ? underOtherReadings(word, now)
            : Optional.of(judged.equals(current));
    long versions = sighting.subject().versions();
    same.ifPresent(
        it -> learnt.add(word.noting(now.run(), new Fact.Compared(now.reading(), versions, it))));
  }

  /**
   * Learns which of the records that a run has parted were fixed all the same. Nearly all are as
   * they were judged, which the digests show in far fewer bytes.
   */
  void findCorrected(
      Word word, RunSubjects run, Corrections.Before before, List<MatchSettings> confirmedRules) {
    List<Fact.Share> judged = word.basis().map(Fact.Basis::shares).orElse(List.of());
    if (judged.isEmpty() || before.rules().isEmpty() || names().size() < dossier.size()) {
      return;
    }
    boolean whole = judged.stream().noneMatch(it -> run.hasLeftOrLost(it.office(), it.cutoff()));
    Optional<BitSet> corrected =
        (whole ? isAsJudged(word, judged, run) : Optional.of(false))
            .flatMap(
                unchanged ->
                    unchanged
                        ? Optional.of(new BitSet())
                        : new Corrections(answers, new Matches(dossier, word), run, before)
                            .among(word.lapseFacts(), whole ? confirmedRules : List.of()));
    waits |= corrected.isEmpty();
    corrected.ifPresent(it -> learnt.add(word.noting(run.number(), new Fact.Corrected(it))));
  }

  /** Empty until the offices have answered, and false if they cannot tell. */
  private Optional<Boolean> isAsJudged(Word word, List<Fact.Share> judged, RunSubjects run) {
    Map<String, Position> cutoffs = run.report().cutoffs();
    List<Fact.Share> now =
        judged.stream()
            .map(
                it ->
                    new Fact.Share(
                        it.office(), Objects.requireNonNull(cutoffs.get(it.office())), 0))
            .toList();
    return word.byField()
        .map(fields -> digests.byField(names(), now, fields.reading()).map(fields::equals))
        .orElse(Optional.of(false));
  }

  /**
   * For when the offices no longer have the judged text. A change in fields that count now rules
   * the word out. Otherwise it holds if all those fields are known to have the judged tokens.
   */
  private Optional<Boolean> underOtherReadings(Word word, Fact.Basis now) {
    Map<Reading, Long> known = new HashMap<>(word.digests());
    word.bareLapse()
        .filter(it -> it.detail() != UNKNOWN)
        .ifPresent(it -> known.putIfAbsent(readingAt(it, word).orElse(now.reading()), it.detail()));
    List<Reading> unchanged = new ArrayList<>();
    for (Map.Entry<Reading, Long> stored : known.entrySet()) {
      long current = ask(now, stored.getKey()).orElse(UNKNOWN);
      if (current == UNKNOWN) {
        return Optional.empty();
      } else if (current != stored.getValue() && now.reading().covers(stored.getKey())) {
        return Optional.of(false);
      } else if (current == stored.getValue()) {
        unchanged.add(stored.getKey());
      }
    }
    boolean same = unchanged.stream().anyMatch(it -> it.vouchesFor(now.reading().inRevisionOf(it)));
    Fact.ByField judged = word.byField().orElse(null);
    if (!same && judged != null) {
      Reading reading = now.reading().inRevisionOf(judged.reading());
      return askByField(now, judged.reading())
          .filter(it -> !it.values().isEmpty())
          .flatMap(it -> new FieldEvidence(judged, it, unchanged).sameTokensUnder(reading));
    }
    // What 0.4.0 let lapse stays so, unless it is shown to hold.
    return same || word.bareLapse().isPresent() ? Optional.of(same) : Optional.empty();
  }

  /** Release 0.4.0 read the tokens as the run of the lapse did, or else as the judged one. */
  private Optional<Reading> readingAt(VerdictEvent lapse, Word word) {
    return Stream.of(lapse.run(), word.run())
        .flatMap(run -> results.settingsOf(run).stream())
        .flatMap(settings -> settings.ofRule(word.event().rule()).stream())
        .map(Reading::of)
        .findFirst();
  }

  private Stream<Sighting> holding(Word word) {
    return results.all().stream()
        .flatMap(run -> dossier.sightings(word, run).stream())
        .filter(it -> word.fit(it) == Word.Fit.HOLDS);
  }

  private OptionalLong ask(Fact.Basis basis, Reading reading) {
    OptionalLong digest =
        names().size() < dossier.size()
            ? OptionalLong.of(UNKNOWN)
            : digests.of(names(), basis.shares(), reading);
    waits |= digest.isEmpty();
    return digest;
  }

  private Optional<Fact.ByField> askByField(Fact.Basis basis, Reading reading) {
    if (names().size() < dossier.size()) {
      return Optional.empty();
    }
    Optional<Fact.ByField> found = digests.byField(names(), basis.shares(), reading);
    waits |= found.isEmpty();
    return found;
  }

  private List<Subject.Name> names() {
    names = names == null ? dossier.names() : names;
    return names;
  }
}
