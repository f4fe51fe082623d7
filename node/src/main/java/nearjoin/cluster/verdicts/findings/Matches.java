package nearjoin.cluster.verdicts.findings;

import static nearjoin.results.RecordTable.ABSENT;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.verdicts.model.Fact;
import nearjoin.cluster.verdicts.model.Judgement;
import nearjoin.cluster.verdicts.model.Judgements;
import nearjoin.cluster.verdicts.model.LapseFacts;
import nearjoin.cluster.verdicts.model.Occurrence;
import nearjoin.cluster.verdicts.model.PartnerLists;
import nearjoin.cluster.verdicts.model.Partners;
import nearjoin.cluster.verdicts.model.RunSubjects;
import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.cluster.verdicts.model.SubjectHistory;
import nearjoin.cluster.verdicts.model.VerdictEvent;
import nearjoin.results.StoredIds;
import nearjoin.results.query.Result;
import nearjoin.results.segment.RecordFinder;

/** Which records of a confirmed pair or cluster still match one that they were confirmed with. */
public final class Matches {

  private final SubjectHistory subjectHistory;
  private final Judgement judgement;
  private final long ended;
  private final List<Subject.Name> names;

  /** A record's partner, and the rule that pairs them. */
  record Match(Subject.Name other, String rule) {}

  public Matches(SubjectHistory subjectHistory, Judgement judgement) {
    this(subjectHistory, judgement, judgement.heldBefore());
  }

  /** Takes the first run without the judgement. */
  public Matches(SubjectHistory subjectHistory, Judgement judgement, long ended) {
    this.ended = ended;
    this.subjectHistory = subjectHistory;
    this.judgement = judgement;
    names = subjectHistory.names();
  }

  List<Subject.Name> names() {
    return names;
  }

  public Stream<String> offices() {
    return names.stream().map(Subject.Name::office).distinct();
  }

  /** By their places among the names. */
  Map<Integer, Match> in(RunSubjects run, String rule) {
    return in(run, rule, it -> it.deniedJustBefore(ended));
  }

  /** The same, less the pairs that were given another verdict after the lapse. */
  Map<Integer, Match> notOverruledIn(RunSubjects run, String rule) {
    return in(run, rule, _ -> true);
  }

  private Map<Integer, Match> in(RunSubjects run, String rule, Predicate<Judgements> excepts) {
    RecordFinder finder = run.finder(rule);
    int[] now = names.stream().mapToInt(it -> find(it, finder)).toArray();
    IntUnaryOperator partner =
        partners(
            run.result(),
            Arrays.stream(now).filter(it -> it != ABSENT).sorted().toArray(),
            (a, b) ->
                exception(run.name(a), run.name(b), rule, run.number()).filter(excepts).isEmpty());
    Map<Integer, Match> matches = new HashMap<>();
    for (int at = 0; at < now.length; at++) {
      int other = now[at] == ABSENT ? ABSENT : partner.applyAsInt(now[at]);
      if (other != ABSENT) {
        matches.put(at, new Match(run.name(other), rule));
      }
    }
    return matches;
  }

  /** Under any rule for which the judgement counts. */
  boolean arePaired(int place, int other, RunSubjects run) {
    return subjectHistory.heirs(judgement, run).stream()
        .anyMatch(rule -> arePaired(names.get(place), names.get(other), run, rule));
  }

  boolean arePaired(Subject.Name one, Subject.Name other, RunSubjects run, String rule) {
    RecordFinder finder = run.finder(rule);
    int a = find(one, finder);
    int b = find(other, finder);
    return a != ABSENT && b != ABSENT && run.result().score(a, b).isPresent();
  }

  private static int find(Subject.Name name, RecordFinder finder) {
    return finder.withId(name.office(), StoredIds.of(name.id()));
  }

  public BitSet all() {
    BitSet all = new BitSet();
    all.set(0, names.size());
    return all;
  }

  public BitSet matchedIn(RunSubjects run) {
    BitSet matched = new BitSet();
    subjectHistory
        .heirs(judgement, run)
        .forEach(rule -> in(run, rule).keySet().forEach(matched::set));
    return matched;
  }

  /** The records that new terms have parted from the others, and that have had no match since. */
  public BitSet partedAsOf(RunSubjects run) {
    IntToLongFunction since = partedSince(run);
    BitSet parted = new BitSet();
    IntStream.range(0, names.size()).filter(at -> since.applyAsLong(at) > 0).forEach(parted::set);
    return parted;
  }

  /**
   * For each of those places the run that parted it, and 0 for the others. Until the leader has
   * examined a lapse of 0.4.0, it is all or none, and any loss at their offices counts.
   */
  IntToLongFunction partedSince(RunSubjects run) {
    long all =
        judgement
            .unexaminedLapse()
            .filter(_ -> mayBeParted(judgement.heldSince(), run, it -> run.incarnation(it) != 0))
            .map(VerdictEvent::run)
            .orElse(0L);
    LapseFacts lapseFacts = judgement.lapseFacts();
    return at -> {
      long parted = Math.max(all, lapseFacts.lastParted(at, run.number()));
      return parted > lapseFacts.lastMatched(at, run.number()) ? parted : 0;
    };
  }

  /** What to log of the records' partners. Takes the cluster under each rule that has it. */
  public List<Fact> partnersIn(List<Occurrence> occurrences) {
    PartnerLists lists = new PartnerLists(names);
    Fact.FewPartners few =
        occurrences.size() == 1 && names.size() == subjectHistory.size()
            ? lists.fewIn(occurrences.getFirst())
            : new Fact.FewPartners(new TreeMap<>());
    NavigableMap<Integer, Integer> one = new TreeMap<>();
    if (names.size() == subjectHistory.size() && few.byPlace().size() < names.size()) {
      for (Occurrence occurrence : occurrences) {
        in(occurrence.run(), occurrence.rule())
            .forEach((at, match) -> one.putIfAbsent(at, lists.placeOf(match.other())));
      }
      few.byPlace().keySet().forEach(one::remove);
    }
    return List.of(few, new Fact.OnePartner(PartnerLists.limited(one)));
  }

  /**
   * Those with which a record may have been paired: first those that are known, and if they are not
   * all, then the rest, from the end that has other offices.
   */
  Stream<Subject.Name> formerPartners(int place, List<Subject.Name> among) {
    String office = names.get(place).office();
    return judgement
        .lapseFacts()
        .partnersOf(place)
        .map(it -> it.stream().map(names::get))
        .orElseGet(
            () ->
                Stream.concat(
                    judgement.lapseFacts().onePartnerOf(place).map(names::get).stream(),
                    (office.equals(names.getFirst().office()) ? among.reversed() : among).stream()))
        .filter(it -> !it.office().equals(office));
  }

  /** Takes one of the {@link #formerPartners}. */
  boolean isKnownPartner(int place, Subject.Name other) {
    LapseFacts facts = judgement.lapseFacts();
    return subjectHistory.size() == 2
        || facts.partnersOf(place).isPresent()
        || facts.onePartnerOf(place).map(names::get).filter(other::equals).isPresent();
  }

  /**
   * Whether records that matched in one run may not match in a later one, though nobody fixed them.
   *
   * @param hasLost whether an office has accepted a loss between the two
   */
  public boolean mayBeParted(long from, RunSubjects run, Predicate<String> hasLost) {
    return subjectHistory.view().succession().mayEndPairs(judgement.event(), from, run.number())
        || lacksAnOffice(run, hasLost);
  }

  /**
   * Whether a run's settings may hide pairs that the auditor saw. A cluster's verdict outlasts such
   * a change, if other pairs still connect its records.
   */
  public boolean mayHideJudgedPairs(long run) {
    return subjectHistory.size() > 2
        && subjectHistory
            .view()
            .succession()
            .choiceMayEndPairs(judgement.event(), judgement.run(), run);
  }

  /**
   * The records that were last logged with a match, if both that run and this one {@link
   * #mayHideJudgedPairs}. An erasure takes a match out of all results, so only the log shows it.
   */
  public BitSet lastMatchedUnderStricterSettings(long run) {
    LapseFacts facts = judgement.lapseFacts();
    long told = facts.lastToldOf(run);
    return told > 0 && mayHideJudgedPairs(told) && mayHideJudgedPairs(run)
        ? facts.matchingIn(told)
        : new BitSet();
  }

  /** Whether one of the records' offices has retired, or lost records. */
  public boolean lacksAnOffice(RunSubjects run, Predicate<String> hasLost) {
    return offices().anyMatch(it -> !run.report().cutoffs().containsKey(it) || hasLost.test(it));
  }

  private IntUnaryOperator partners(Result result, int[] present, Partners.PairTest counts) {
    if (names.size() < subjectHistory.size()) {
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

  /** The pairs and clusters, filed under these records, on which a confirmation held in a run. */
  List<Set<Subject.Name>> confirmedIn(RunSubjects run) {
    List<String> rules = subjectHistory.heirs(judgement, run);
    return names.stream()
        .flatMap(it -> subjectHistory.view().subjectHistoriesAt(it.hash()).stream())
        .filter(
            it ->
                rules.stream()
                    .anyMatch(
                        rule -> it.under(rule, run.number()).confirmedJustBefore(run.number() + 1)))
        .map(it -> Set.copyOf(it.names()))
        .toList();
  }

  /** Whether a pair had a verdict of its own against that of its cluster, when that last held. */
  boolean wasExcepted(Subject.Name a, Subject.Name b) {
    return exceptions(a, b)
        .allMatch(it -> it.filter(one -> one.deniedJustBefore(ended)).isPresent());
  }

  /** The same, or whether it has had one since. */
  boolean isExcepted(Subject.Name a, Subject.Name b) {
    return exceptions(a, b).allMatch(Optional::isPresent);
  }

  /** A pair's judgements under a rule of a run, if its last verdict is against the cluster's. */
  Optional<Judgements> exception(Subject.Name a, Subject.Name b, String rule, long run) {
    if (subjectHistory.size() == 2) {
      return Optional.empty();
    }
    Judgements judgements =
        subjectHistory.view().subjectHistory(Subject.keyOf(rule, a, b), rule).under(rule, run);
    return judgements
        .lastFinding(Long.MAX_VALUE)
        .filter(it -> !it.confirms() && it.heldBefore() >= ended)
        .map(_ -> judgements);
  }

  /** Under each rule under which the cluster's verdict last held. */
  private Stream<Optional<Judgements>> exceptions(Subject.Name a, Subject.Name b) {
    List<String> rules = judgement.lapseFacts().heldUnder();
    return rules.isEmpty()
        ? Stream.of(exception(a, b, judgement.event().rule(), judgement.run()))
        : rules.stream()
            .map(
                it ->
                    exception(a, b, it, subjectHistory.view().succession().completeBefore(ended)));
  }
}
