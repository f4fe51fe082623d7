package nearjoin.cluster.verdicts.model;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The histories of one pair or cluster under all rules.
 *
 * @param histories each has a judgement
 */
public record SubjectHistory(VerdictView view, List<VerdictHistory> histories) {

  /** Those that count for a rule in a run. */
  public Judgements under(String rule, long run) {
    return new Judgements(histories, view.succession(), view.succession().scopeOf(rule, run));
  }

  public Judgements on(Occurrence occurrence) {
    return under(occurrence.rule(), occurrence.run().number());
  }

  /**
   * How its records stand, as a pair, a cluster or a part of one. A cluster's confirmation is void
   * once another cluster with one of its pairs is marked distinct, even after that verdict has
   * lapsed: it is still the last word on that pair. An earlier run goes on showing the verdict on
   * its own whole cluster.
   */
  public Standing standingOn(Occurrence occurrence) {
    Judgements judgements = on(occurrence);
    Standing standing = judgements.on(occurrence);
    if (standing.ruling() != Ruling.DUPLICATE) {
      return standing;
    }
    Judgement confirmation = judgements.giving(Verdict.Finding.DUPLICATE, occurrence);
    long lastRun = occurrence.isAWholeCluster() ? occurrence.run().number() : Long.MAX_VALUE;
    return isVoid(confirmation, occurrence, lastRun)
        ? judgements.assignmentOn(occurrence, confirmation)
        : standing;
  }

  /**
   * Whether it makes a difference to give a subject the finding that it shows, because an
   * overlapping cluster has had the opposite since.
   */
  public boolean isWorthRepeating(Verdict.Finding finding, Occurrence occurrence) {
    Judgement last = on(occurrence).giving(finding, occurrence);
    return switch (finding) {
      case UNSURE -> false;
      case DUPLICATE -> isVoid(last, occurrence, Long.MAX_VALUE);
      case DISTINCT -> {
        Set<Subject.Name> members = Set.copyOf(occurrence.names());
        yield last.event().isKnownToBeOnACluster()
            && view.withEventAfter(last.serial(), it -> it.givesACluster(Verdict.Finding.DUPLICATE))
                .anyMatch(
                    it ->
                        it.wasAClusterWith(Verdict.Finding.DUPLICATE, last.serial())
                            && it.mayShareAPairWith(members));
      }
    };
  }

  /**
   * Whether a run has the text of a confirmation that is void, while the cluster has been confirmed
   * anew on another text.
   */
  public boolean isVoidAndSucceeded(Judgement old, RunSubjects run) {
    if (!old.confirms() || old.hasLapsedBy(run.number())) {
      return false;
    }
    List<Occurrence> now = occurrences(old, run);
    return !now.isEmpty()
        && now.stream()
            .allMatch(
                it ->
                    on(it).standing().stream()
                            .anyMatch(
                                later ->
                                    later.confirms()
                                        && later.serial() > old.serial()
                                        && !isVoid(later, it, run.number()))
                        && isVoid(old, it, run.number()));
  }

  private boolean isVoid(Judgement confirmation, Occurrence occurrence, long lastRun) {
    return confirmation.event().isKnownToBeOnACluster()
        && view.distinctClustersOverlapping(occurrence.names())
            .flatMap(
                it -> it.overruling(confirmation, it.on(occurrence), lastRun).map(it::asJudgedBy))
            .anyMatch(it -> it.sharesAPairWith(asJudgedBy(confirmation), occurrence));
  }

  /**
   * This cluster's verdicts of distinct that came after another cluster was confirmed.
   *
   * @param own its judgements under the rule in question
   * @param lastRun verdicts on later runs do not count
   */
  public Stream<Judgement> overruling(Judgement confirmation, Judgements own, long lastRun) {
    VerdictEvent confirmed = confirmation.event();
    if (!confirmed.isKnownToBeOnACluster()
        || confirmed.key().records(confirmed.rule()) == records()) {
      return Stream.empty();
    }
    return own.standing().stream()
        .flatMap(it -> it.distinctOnACluster().stream())
        .filter(it -> it.serial() > confirmation.serial() && it.run() <= lastRun);
  }

  /** Takes one of its judgements. */
  public JudgedCluster asJudgedBy(Judgement judgement) {
    return new JudgedCluster(names(), judgement, view);
  }

  /** Whether it has two of these records that are of different offices. */
  public boolean mayShareAPairWith(Collection<Subject.Name> others) {
    return names().stream()
            .filter(Set.copyOf(others)::contains)
            .map(Subject.Name::office)
            .distinct()
            .limit(2)
            .count()
        == 2;
  }

  /** Whether it was marked distinct as a whole cluster at some time. */
  public boolean wasADistinctCluster() {
    return wasAClusterWith(Verdict.Finding.DISTINCT, 0);
  }

  /** Whether it has had a finding as a whole cluster, after some event. */
  public boolean wasAClusterWith(Verdict.Finding finding, long serial) {
    return events().anyMatch(it -> it.serial() > serial && it.event().givesACluster(finding));
  }

  /** The judgements that nobody has replaced under every rule for which they count. */
  public List<Judgement> standing() {
    return onceEach(
        Stream.concat(
                histories.stream().map(this::underItsRule),
                underRulesOf(view.succession().latestComplete()))
            .flatMap(judgements -> judgements.standing().stream()));
  }

  /** Those of {@link #standing} that are the last finding. Rules side by side each have one. */
  public List<Judgement> lastFindings(long run) {
    return lastFindings(run, _ -> true);
  }

  /** The same among some. */
  public List<Judgement> lastFindings(long run, Predicate<Judgement> chosen) {
    return onceEach(
        Stream.concat(
            histories.stream()
                .flatMap(
                    history ->
                        underItsRule(history).lastFinding(run, chosen).stream()
                            .filter(it -> it.event().key().equals(history.key())))
                // A rule that has the judgement may rank another above it.
                .filter(
                    judgement ->
                        histories.size() == 1
                            || view.succession()
                                .scopesOf(run)
                                .noneMatch(it -> it.includes(judgement.event()))),
            underRulesOf(run).flatMap(judgements -> judgements.lastFinding(run, chosen).stream())));
  }

  /** The subject under each of a result's rules for which a judgement counts. */
  public List<Occurrence> occurrences(Judgement judgement, RunSubjects run) {
    return heirs(judgement, run).stream().flatMap(rule -> run.find(rule, this).stream()).toList();
  }

  /** The rules of a result for which a judgement counts. */
  public List<String> heirs(Judgement judgement, RunSubjects run) {
    return run.result().rules().stream()
        .filter(rule -> view.succession().scopeOf(rule, run.number()).includes(judgement.event()))
        .toList();
  }

  /** The first records, which ascend by office. */
  public List<Subject.Name> firstNames() {
    return histories.getFirst().names();
  }

  /**
   * All records, by office. Of a large cluster that 0.4.0 judged, and that no kept run has had
   * since, only the first are known.
   */
  public List<Subject.Name> names() {
    return size() <= VerdictEvent.NAMED_RECORDS
        ? firstNames()
        : MemberList.of(view, records(), size()).orElse(firstNames());
  }

  public int size() {
    return histories.getFirst().size();
  }

  public long anchor() {
    return histories.getFirst().key().anchor();
  }

  /** See {@link Subject.Key#records}. */
  public long records() {
    return histories.getFirst().records();
  }

  public boolean mayHoldOtherwiseAfter(long serial) {
    return events().anyMatch(it -> it.serial() > serial && it.event().bearsOnWhatHolds());
  }

  public boolean hasEverLapsed() {
    return events().anyMatch(it -> it.event().kind() == VerdictEvent.Kind.LAPSED);
  }

  public Stream<VerdictHistory.Numbered> events() {
    return histories.stream().flatMap(it -> it.events().stream());
  }

  private Judgements underItsRule(VerdictHistory history) {
    return under(history.rule(), history.lastRunOnShow());
  }

  /**
   * A judgement that passed to several rules may be replaced under one, and stand under another.
   */
  private Stream<Judgements> underRulesOf(long run) {
    return histories.size() == 1
        ? Stream.empty()
        : view.succession()
            .scopesOf(run)
            .map(scope -> new Judgements(histories, view.succession(), scope));
  }

  private static List<Judgement> onceEach(Stream<Judgement> judgements) {
    Set<Long> serials = new HashSet<>();
    return judgements.filter(it -> serials.add(it.serial())).toList();
  }
}
