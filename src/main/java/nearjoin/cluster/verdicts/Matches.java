package nearjoin.cluster.verdicts;

import static nearjoin.results.RecordTable.ABSENT;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import nearjoin.results.StoredIds;
import nearjoin.results.query.Result;
import nearjoin.results.segment.RecordFinder;

/** Which records of a confirmed pair or cluster still match one that they were confirmed with. */
final class Matches {
  private final Dossier dossier;
  private final Word word;
  private final List<Subject.Name> names;

  /** A record's partner, and the rule that pairs them. */
  record Match(Subject.Name other, String rule) {}

  Matches(Dossier dossier, Word word) {
    this.dossier = dossier;
    this.word = word;
    names = dossier.names();
  }

  List<Subject.Name> names() {
    return names;
  }

  Stream<String> offices() {
    return names.stream().map(Subject.Name::office).distinct();
  }

  /** By their places among the names. */
  Map<Integer, Match> in(RunSubjects run) {
    Map<Integer, Match> matches = new HashMap<>();
    Result result = run.result();
    for (String rule : dossier.heirs(word, run)) {
      RecordFinder finder = run.finder(rule);
      int[] now =
          names.stream()
              .mapToInt(it -> finder.withId(it.office(), StoredIds.of(it.id())))
              .toArray();
      IntUnaryOperator partner =
          partners(run, Arrays.stream(now).filter(it -> it != ABSENT).sorted().toArray());
      for (int at = 0; at < now.length; at++) {
        int other = now[at] == ABSENT ? ABSENT : partner.applyAsInt(now[at]);
        if (other != ABSENT) {
          matches.putIfAbsent(at, new Match(run.name(other), result.records().rule(other)));
        }
      }
    }
    return matches;
  }

  BitSet all() {
    BitSet all = new BitSet();
    all.set(0, names.size());
    return all;
  }

  BitSet matchedIn(RunSubjects run) {
    BitSet matched = new BitSet();
    in(run).keySet().forEach(matched::set);
    return matched;
  }

  BitSet unmatchedIn(RunSubjects run) {
    BitSet unmatched = matchedIn(run);
    unmatched.flip(0, names.size());
    return unmatched;
  }

  /** See {@link Fact.Excused}. A lapse of 0.4.0 does not say, so there it is all or none. */
  BitSet excusedIn(RunSubjects run) {
    return word.excusedIn(run.number())
        .orElseGet(
            () -> {
              RuleSuccession rules = dossier.view().succession();
              long lapsed = word.lapse().orElseThrow().event().run();
              return rules.mayEndPairs(word.event(), rules.completeBefore(lapsed), lapsed)
                      || offices().anyMatch(it -> !run.report().cutoffs().containsKey(it))
                  ? all()
                  : new BitSet();
            });
  }

  /**
   * One with which a record was confirmed, if possible one that nobody has excepted since. It
   * starts from the end that has other offices.
   */
  Subject.Name confirmedWith(Subject.Name own) {
    List<Subject.Name> others =
        own.office().equals(names.getFirst().office()) ? names.reversed() : names;
    Supplier<Stream<Subject.Name>> confirmed =
        () ->
            others.stream()
                .filter(it -> !it.office().equals(own.office()) && !wasExcepted(own, it));
    return confirmed
        .get()
        .filter(it -> !wasExcepted(own, it, Long.MAX_VALUE))
        .findFirst()
        .or(() -> confirmed.get().findFirst())
        .orElse(own);
  }

  private IntUnaryOperator partners(RunSubjects run, int[] present) {
    Result result = run.result();
    Partners.PairTest counts = (a, b) -> !wasExcepted(run.name(a), run.name(b));
    if (names.size() < dossier.size()) {
      // Any partner may be one of the members that are not known.
      return it ->
          result.partners(it).stream().mapToInt(Result.Partner::record).findFirst().orElse(ABSENT);
    } else if (names.size() <= VerdictEvent.NAMED_RECORDS) {
      // A few records may now be in a large cluster, whose pairs are not worth going through.
      return it ->
          Arrays.stream(present)
              .filter(
                  other ->
                      other != it
                          && result.score(it, other).isPresent()
                          && counts.counts(it, other))
              .findFirst()
              .orElse(ABSENT);
    }
    return new Partners(result, present, counts)::of;
  }

  /** Whether a pair had a verdict of its own against that of its cluster, until that lapsed. */
  private boolean wasExcepted(Subject.Name a, Subject.Name b) {
    return wasExcepted(
        a, b, word.lapse().map(VerdictHistory.Numbered::serial).orElse(Long.MAX_VALUE));
  }

  private boolean wasExcepted(Subject.Name a, Subject.Name b, long until) {
    if (dossier.size() == 2) {
      return false;
    }
    String rule = word.event().rule();

    boolean excepted = false;
    for (VerdictHistory.Numbered one :
        dossier.view().dossier(Subject.keyOf(rule, a, b), rule).under(rule, word.run()).events()) {
      VerdictEvent event = one.event();
      if (one.serial() < until && event.isAWord()) {
        excepted = new Standing(event.verdict(), false).isAgainstADuplicate();
      } else if (one.serial() < until
          && event.kind() == VerdictEvent.Kind.LAPSED
          && event.run() <= word.run()) {
        excepted = false;
      }
    }
    return excepted;
  }
}
