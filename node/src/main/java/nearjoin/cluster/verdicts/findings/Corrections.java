package nearjoin.cluster.verdicts.findings;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.verdicts.model.LapseFacts;
import nearjoin.cluster.verdicts.model.Partners;
import nearjoin.cluster.verdicts.model.RunSubjects;
import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;

/**
 * Tells a correction from a stricter setting, a retirement or a loss that came in the same run, by
 * comparing the records of that run under earlier rules.
 */
public record Corrections(OfficeAnswers answers, Matches matches, RunSubjects run, Before before) {
  /**
   * The rules and cutoffs of the last result in which the records matched, and itself if it is
   * kept.
   */
  public record Before(
      List<MatchSettings> rules, Map<String, Position> cutoffs, Optional<RunSubjects> result) {}

  /**
   * The rules under which the auditor gave the verdict, and those under which it last held. A
   * forgotten run has none.
   *
   * @param cutoffs the judged ones
   */
  public record Confirmed(
      List<MatchSettings> given, List<MatchSettings> held, Map<String, Position> cutoffs) {}

  /** The records' tokens under one rule, by place. */
  record Tokens(MatchSettings rule, List<long[]> byPlace) {
    /** An office cannot tell them. */
    boolean areUnknown() {
      return byPlace.isEmpty();
    }
  }

  /**
   * Those that the run has parted, and each of whose pairs a change of its records has ended. Empty
   * until the offices have answered.
   */
  public Optional<BitSet> among(LapseFacts lapseFacts, Confirmed confirmed) {
    BitSet parted = (BitSet) lapseFacts.partedIn(run.number()).clone();
    parted.stream().filter(it -> !remains(it)).boxed().toList().forEach(parted::clear);
    Optional<BitSet> corrected = unmatched(parted, lapseFacts, confirmed);
    BitSet goneEarlier = new BitSet();
    matches.partedAsOf(run).stream()
        .filter(it -> !lapseFacts.partedIn(run.number()).get(it))
        .filter(
            it ->
                !before.cutoffs().containsKey(officeOf(it))
                    || run.hasLeftOrLost(officeOf(it), confirmed.cutoffs().get(officeOf(it))))
        .forEach(goneEarlier::set);
    if (goneEarlier.isEmpty() && matches.offices().noneMatch(this::hasJustGone)) {
      return corrected;
    }
    Optional<BitSet> changed = changedBesideTheGone(parted, lapseFacts, goneEarlier);
    corrected.ifPresent(own -> changed.ifPresent(own::and));
    return changed.flatMap(_ -> corrected);
  }

  /**
   * A pair has ended if it fails the rules under which the verdict last held with it, or the last
   * rules, if another confirmation still had it under those.
   */
  private Optional<BitSet> unmatched(BitSet places, LapseFacts lapseFacts, Confirmed confirmed) {
    List<Tokens> last = tokensNow(before.rules()).orElse(null);
    List<Tokens> held =
        tokensNow(confirmed.held().isEmpty() ? before.rules() : confirmed.held()).orElse(null);
    List<Tokens> given =
        tokensNow(matches.names().size() == 2 ? List.of() : confirmed.given()).orElse(null);
    if (last == null || held == null || given == null) {
      return Optional.empty();
    } else if (Stream.of(last, held, given).flatMap(List::stream).anyMatch(Tokens::areUnknown)) {
      return Optional.of(new BitSet());
    }
    List<Set<Subject.Name>> stood =
        before
            .result()
            .filter(_ -> !before.rules().equals(confirmed.held()))
            .map(matches::confirmedIn)
            .orElse(List.of());
    Partners.PairTest survives =
        (a, b) ->
            match(a, b, held)
                ? match(a, b, last) || !werePaired(a, b) || !areInOne(a, b, stood)
                : match(a, b, given)
                    && !werePaired(a, b)
                    && lapseFacts.partnersOf(a).filter(it -> it.contains(b)).isEmpty();
    BitSet unmatched = (BitSet) places.clone();
    clearMatching(unmatched, Stream.concat(held.stream(), given.stream()).toList(), survives);
    return Optional.of(unmatched);
  }

  private boolean areInOne(int place, int other, List<Set<Subject.Name>> subjects) {
    List<Subject.Name> both = List.of(matches.names().get(place), matches.names().get(other));
    return subjects.stream().anyMatch(it -> it.containsAll(both));
  }

  private Optional<List<Tokens>> tokensNow(List<MatchSettings> rules) {
    return tokens(rules, run.report().cutoffs());
  }

  /** It asks under all rules before it gives up, so that one round of questions is enough. */
  Optional<List<Tokens>> tokens(List<MatchSettings> rules, Map<String, Position> cutoffs) {
    List<Tokens> known =
        rules.stream()
            .flatMap(rule -> tokens(rule, cutoffs).map(it -> new Tokens(rule, it)).stream())
            .toList();
    return Optional.of(known).filter(it -> it.size() == rules.size());
  }

  /**
   * Nobody can compare a record with one that has gone. So it counts only if it was deleted, or had
   * a partner among the rest, and was either edited or had no other.
   */
  private Optional<BitSet> changedBesideTheGone(
      BitSet places, LapseFacts lapseFacts, BitSet goneEarlier) {
    BitSet changed = new BitSet();
    for (MatchSettings rule : before.rules()) {
      List<long[]> then = tokens(rule, before.cutoffs()).orElse(null);
      List<long[]> now = tokens(rule, run.report().cutoffs()).orElse(null);
      if (then == null || now == null) {
        return Optional.empty();
      } else if (then.isEmpty() || now.isEmpty()) {
        return Optional.of(new BitSet());
      }
      BitSet alone = aloneAmong(places, List.of(new Tokens(rule, then)));
      for (int at : places.stream().filter(it -> then.get(it).length > 0).toArray()) {
        boolean edited = !Arrays.equals(then.get(at), now.get(at));
        boolean allRemain =
            lapseFacts
                .partnersOf(at)
                .filter(it -> it.stream().noneMatch(goneEarlier::get))
                .filter(it -> it.stream().allMatch(other -> remains(other) || hadParted(at, other)))
                .isPresent();
        if (now.get(at).length == 0 || (!alone.get(at) && (edited || allRemain))) {
          changed.set(at);
        }
      }
    }
    return Optional.of(changed);
  }

  /**
   * By place, with none for a record whose office has gone. The list is empty if an office cannot
   * tell, and absent until all have answered.
   */
  private Optional<List<long[]>> tokens(MatchSettings rule, Map<String, Position> cutoffs) {
    int[] asked = matches.all().stream().filter(this::remains).toArray();
    return answers
        .of(
            Arrays.stream(asked).mapToObj(matches.names()::get).toList(),
            office -> new HashedTokens(rule, Objects.requireNonNull(cutoffs.get(office))))
        .map(
            told -> {
              if (told.stream().anyMatch(Optional::isEmpty)) {
                return List.of();
              }
              List<long[]> all =
                  new ArrayList<>(Collections.nCopies(matches.names().size(), new long[0]));
              IntStream.range(0, asked.length)
                  .forEach(at -> all.set(asked[at], told.get(at).orElseThrow()));
              return all;
            });
  }

  private boolean hadParted(int place, int other) {
    return before.result().filter(it -> !matches.arePaired(place, other, it)).isPresent();
  }

  /** Whether they are known to have been a pair in the last result. */
  private boolean werePaired(int place, int other) {
    return matches.names().size() == 2
        || before.result().filter(it -> matches.arePaired(place, other, it)).isPresent();
  }

  String officeOf(int place) {
    return matches.names().get(place).office();
  }

  boolean remains(int place) {
    String office = officeOf(place);
    return before.cutoffs().containsKey(office) && !hasJustGone(office);
  }

  private boolean hasJustGone(String office) {
    return run.hasLeftOrLost(office, before.cutoffs().get(office));
  }

  /** Those of the places whose tokens match no other's. */
  BitSet aloneAmong(BitSet places, List<Tokens> tokens) {
    BitSet alone = (BitSet) places.clone();
    clearMatching(alone, tokens, (a, b) -> match(a, b, tokens));
    return alone;
  }

  /** A record that has none of these tokens is not tried. */
  private void clearMatching(BitSet places, List<Tokens> tokens, Partners.PairTest test) {
    int size = matches.names().size();
    // Near-copies mostly share their partners, so the search goes on from the last one.
    int other = 0;
    for (int own :
        places.stream()
            .filter(at -> tokens.stream().anyMatch(it -> it.byPlace().get(at).length > 0))
            .toArray()) {
      for (int tried = 0; tried < size; tried++, other = (other + 1) % size) {
        if (test.counts(own, other)) {
          places.clear(own);
          break;
        }
      }
    }
  }

  private boolean match(int a, int b, List<Tokens> underAnyRule) {
    return underAnyRule.stream().anyMatch(it -> match(a, b, it.byPlace(), it.rule().threshold()));
  }

  private boolean match(int a, int b, List<long[]> tokens, Threshold threshold) {
    Subject.Name one = matches.names().get(a);
    Subject.Name other = matches.names().get(b);
    if (one.office().equals(other.office()) || tokens.get(a).length == 0) {
      return false;
    }
    long[] own = tokens.get(a);
    long[] others = tokens.get(b);
    int overlap =
        (int) Arrays.stream(own).filter(it -> Arrays.binarySearch(others, it) >= 0).count();
    return threshold.isMetBy(overlap, own.length + others.length - overlap)
        && !matches.wasExcepted(one, other);
  }
}
