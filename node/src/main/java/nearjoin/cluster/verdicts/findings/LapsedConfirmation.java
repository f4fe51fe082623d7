package nearjoin.cluster.verdicts.findings;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.verdicts.findings.FormerFinding.Outcome;
import nearjoin.cluster.verdicts.model.JudgedCluster;
import nearjoin.cluster.verdicts.model.Judgement;
import nearjoin.cluster.verdicts.model.Ruling;
import nearjoin.cluster.verdicts.model.RunSubjects;
import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.cluster.verdicts.model.SubjectHistory;
import nearjoin.cluster.verdicts.model.Verdict;
import org.jspecify.annotations.Nullable;

/** Finds what has become of one lapsed confirmation's records in one run. For one thread. */
public final class LapsedConfirmation {
  private final SubjectHistory subjectHistory;
  private final Judgement judgement;
  private final RunSubjects run;
  private final Matches matches;
  private final IntToLongFunction partedSince;
  private final String rule;
  private final boolean mayBeEditedUnseen;

  /** If one of these matches nothing, the leader has yet to find out why. */
  private final BitSet unexamined;

  private final Map<Long, List<Overruling>> overrulings = new HashMap<>();
  private final Map<String, Map<Long, List<Overruling>>> holding = new HashMap<>();
  private final Map<String, Map<Integer, Matches.Match>> notOverruled = new HashMap<>();

  /** Another cluster that was marked distinct, and the confirmed records that it left out. */
  private record Overruling(JudgedCluster cluster, List<Subject.Name> others) {}

  private LapsedConfirmation(SubjectHistory subjectHistory, Judgement judgement, RunSubjects run) {
    this.subjectHistory = subjectHistory;
    this.judgement = judgement;
    this.run = run;
    matches = new Matches(subjectHistory, judgement);
    partedSince = matches.partedSince(run);
    unexamined = matches.lastMatchedUnderStricterSettings(run.number());
    mayBeEditedUnseen = LaterEdits.mayBeUnseen(subjectHistory, judgement, run.number());
    List<String> heirs = subjectHistory.heirs(judgement, run);
    rule = heirs.size() == 1 ? heirs.getFirst() : judgement.event().rule();
  }

  public static List<FormerFinding> allIn(SubjectHistory subjectHistory, RunSubjects run) {
    return judgementsOf(subjectHistory, run)
        .filter(
            judgement ->
                subjectHistory.occurrences(judgement, run).stream()
                    .allMatch(it -> judgement.fit(it) == Judgement.Fit.DIFFERS))
        .map(judgement -> new LapsedConfirmation(subjectHistory, judgement, run))
        .flatMap(it -> it.findings(it.matchesByRule()))
        .toList();
  }

  /** The same, if it is known that none still matches. It looks no record up. */
  public static List<FormerFinding> allUnmatchedIn(SubjectHistory subjectHistory, RunSubjects run) {
    return judgementsOf(subjectHistory, run)
        .flatMap(
            judgement -> new LapsedConfirmation(subjectHistory, judgement, run).findings(List.of()))
        .toList();
  }

  private static Stream<Judgement> judgementsOf(SubjectHistory subjectHistory, RunSubjects run) {
    return subjectHistory
        .lastFindings(run.number(), it -> !subjectHistory.isVoidAndSucceeded(it, run))
        .stream()
        .filter(it -> it.confirms() && it.hasLapsedBy(run.number()));
  }

  /** Under each rule for which the judgement counts, and no other has come since. */
  private List<Map<Integer, Matches.Match>> matchesByRule() {
    return subjectHistory.heirs(judgement, run).stream()
        .filter(
            it ->
                subjectHistory
                    .under(it, run.number())
                    .lastFinding(run.number(), one -> !subjectHistory.isVoidAndSucceeded(one, run))
                    .filter(last -> last.serial() == judgement.serial())
                    .isPresent())
        .map(it -> matches.in(run, it))
        .toList();
  }

  private Stream<FormerFinding> findings(List<Map<Integer, Matches.Match>> now) {
    return IntStream.range(0, matches.names().size())
        .boxed()
        .flatMap(
            at ->
                now.stream().noneMatch(it -> it.containsKey(at))
                    ? Stream.of(unmatched(at))
                    : now.stream()
                        .flatMap(it -> Stream.ofNullable(it.get(at)))
                        .map(it -> matched(at, it)));
  }

  private FormerFinding matched(int place, Matches.Match match) {
    Subject.Name own = matches.names().get(place);
    Optional<Matches.Match> open = Optional.of(match);
    if (matches.exception(own, match.other(), match.rule(), run.number()).isPresent()) {
      open =
          Optional.ofNullable(
              notOverruled
                  .computeIfAbsent(match.rule(), it -> matches.notOverruledIn(run, it))
                  .get(place));
    }
    return open.flatMap(it -> openPartner(place, it))
        .map(it -> finding(own, it, match.rule(), Outcome.REOPENED, 0))
        .orElseGet(() -> finding(own, null, rule, Outcome.OVERRULED, 0));
  }

  /** That of the match, or if a distinct cluster has that pair, one outside such clusters. */
  private Optional<Subject.Name> openPartner(int place, Matches.Match match) {
    Subject.Name own = matches.names().get(place);
    List<Overruling> distinct =
        Stream.concat(overrulingsOf(own).stream(), holdingOn(own, match.rule())).toList();
    Predicate<Subject.Name> isOpen =
        other -> distinct.stream().noneMatch(it -> it.cluster().mayHavePaired(own, other));
    if (isOpen.test(match.other())) {
      return Optional.of(match.other());
    }
    return outsideTheLargestOf(distinct).stream()
        .filter(isOpen)
        .filter(it -> matches.arePaired(own, it, run, match.rule()))
        .filter(it -> matches.exception(own, it, match.rule(), run.number()).isEmpty())
        .findFirst();
  }

  /**
   * The clusters and parts with a record on which a verdict of distinct holds, however old it is.
   */
  private Stream<Overruling> holdingOn(Subject.Name own, String under) {
    Map<Long, List<Overruling>> byAnchor = holding.computeIfAbsent(under, _ -> new HashMap<>());
    return subjectHistory
        .view()
        .anchorsOfDistinctClusters(List.of(own))
        .boxed()
        .flatMap(anchor -> byAnchor.computeIfAbsent(anchor, _ -> holdingAt(anchor, under)).stream())
        .filter(it -> it.cluster().has(own));
  }

  private List<Overruling> holdingAt(long anchor, String under) {
    return subjectHistory.view().subjectHistoriesAt(anchor).stream()
        .filter(it -> it.size() > 2 && it.wasADistinctCluster())
        .flatMap(
            it ->
                run
                    .find(under, it)
                    .filter(now -> it.standingOn(now).ruling() == Ruling.DISTINCT)
                    .stream())
        .map(it -> overrulingBy(JudgedCluster.withAnyPairs(it.names())))
        .toList();
  }

  private Overruling overrulingBy(JudgedCluster cluster) {
    return new Overruling(
        cluster, matches.names().stream().filter(it -> !cluster.has(it)).toList());
  }

  private List<Subject.Name> outsideTheLargestOf(List<Overruling> clusters) {
    return clusters.stream()
        .map(Overruling::others)
        .min(Comparator.comparingInt(List::size))
        .orElse(matches.names());
  }

  private FormerFinding unmatched(int place) {
    Subject.Name own = matches.names().get(place);
    Optional<Subject.Name> other =
        judgement.lapseFacts().isExcused(place) ? Optional.empty() : confirmedWith(place);
    long parted = partedSince.applyAsLong(place);
    if (other.isEmpty()) {
      return finding(own, null, rule, Outcome.VOID, 0);
    } else if (parted > 0) {
      boolean open = judgement.lapseFacts().isOpenIn(parted);
      return finding(own, null, rule, open ? Outcome.UNDECIDED : Outcome.PARTED, parted);
    } else if (unexamined.get(place)) {
      return finding(own, null, rule, Outcome.UNDECIDED, run.number());
    }
    long since =
        Math.max(
            judgement.heldBefore(), judgement.lapseFacts().lastMatched(place, run.number()) + 1);
    String under =
        judgement.lapseFacts().heldUnder().stream()
            .filter(run.result().rules()::contains)
            .filter(it -> matches.exception(own, other.get(), it, run.number()).isEmpty())
            .findFirst()
            .orElse(rule);
    Subject.Name partner = other.filter(it -> matches.isKnownPartner(place, it)).orElse(null);
    return finding(own, partner, under, Outcome.FIXED, since);
  }

  /** A possible partner on which no auditor has said otherwise, before the lapse or since. */
  private Optional<Subject.Name> confirmedWith(int place) {
    Subject.Name own = matches.names().get(place);
    List<Overruling> later = overrulingsOf(own);
    List<Subject.Name> among = outsideTheLargestOf(later);
    Optional<Subject.Name> found =
        matches
            .formerPartners(place, among)
            .filter(other -> later.stream().noneMatch(it -> it.cluster().mayHavePaired(own, other)))
            .filter(other -> !matches.isExcepted(own, other))
            .findFirst();
    // The members that 0.4.0 named may all be of one office.
    return found.or(
        () -> Optional.of(own).filter(_ -> later.isEmpty() && matches.offices().count() == 1));
  }

  private List<Overruling> overrulingsOf(Subject.Name own) {
    return subjectHistory
        .view()
        .anchorsOfDistinctClusters(List.of(own))
        .boxed()
        .flatMap(anchor -> overrulings.computeIfAbsent(anchor, this::overrulingsAt).stream())
        .filter(it -> it.cluster().has(own))
        .toList();
  }

  private List<Overruling> overrulingsAt(long anchor) {
    return subjectHistory.view().subjectHistoriesAt(anchor).stream()
        .filter(it -> it.size() > 2 && it.wasADistinctCluster())
        .flatMap(it -> Stream.concat(overruling(it), heldAfterTheLapse(it)).map(it::asJudgedBy))
        .map(this::overrulingBy)
        .toList();
  }

  /** None, unless it has some under every rule for which the confirmation counts. */
  private Stream<Judgement> overruling(SubjectHistory cluster) {
    List<String> heirs = subjectHistory.heirs(judgement, run);
    List<List<Judgement>> byRule =
        (heirs.isEmpty() ? List.of(rule) : heirs)
            .stream()
                .map(
                    it ->
                        cluster
                            .overruling(judgement, cluster.under(it, run.number()), run.number())
                            .toList())
                .toList();
    return byRule.contains(List.of()) ? Stream.empty() : byRule.stream().flatMap(List::stream);
  }

  /** An older verdict of distinct that has returned is the last word too. */
  private Stream<Judgement> heldAfterTheLapse(SubjectHistory cluster) {
    return cluster.lastFindings(run.number()).stream()
        .filter(it -> it.finding() == Verdict.Finding.DISTINCT && it.hasLapsedBy(run.number()))
        .filter(
            it ->
                it.heldSince() >= judgement.heldBefore()
                    && cluster.view().succession().follows(it.event(), judgement.event()));
  }

  private FormerFinding finding(
      Subject.Name own, Subject.@Nullable Name other, String under, Outcome outcome, long since) {
    return new FormerFinding(
        own,
        other,
        subjectHistory.size(),
        Objects.requireNonNull(judgement.verdict()),
        under,
        outcome,
        since,
        outcome == Outcome.UNDECIDED
            || (mayBeEditedUnseen && (outcome == Outcome.FIXED || outcome == Outcome.PARTED)));
  }
}
