package nearjoin.verdicts.model;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The histories of one pair or cluster, which earlier releases filed under a key for each rule.
 *
 * @param histories each has a judgement
 */
public record SubjectHistory(VerdictView view, List<VerdictHistory> histories) implements Named {
  public Judgements judgements() {
    return new Judgements(histories, view.timeline());
  }

  /**
   * How its records stand, as a pair, a cluster or a part of one. That is the same under all rules.
   *
   * <p>A cluster's confirmation is void once another cluster with one of its pairs is marked
   * distinct, even after that verdict has lapsed: it is still the last word on that pair. An
   * earlier run goes on showing the verdict on its own whole cluster.
   *
   * <p>A confirmation that is not void gives no finding while a verdict {@link #opposing} it
   * stands.
   */
  public Standing standingOn(Occurrence occurrence) {
    Judgements judgements = judgements();
    Standing standing = judgements.on(occurrence);
    if (standing.ruling() != Ruling.DUPLICATE) {
      return standing;
    }
    Judgement confirmation = judgements.giving(Verdict.Finding.DUPLICATE, occurrence);
    long lastRun =
        occurrence.isAWholeClusterUnderAnyRule() ? occurrence.run().number() : Long.MAX_VALUE;
    if (isVoid(confirmation, occurrence, lastRun)) {
      return judgements.assignmentOn(occurrence, confirmation);
    }
    List<Standing> opposing = opposing(occurrence, confirmation::isApartFrom);
    if (opposing.isEmpty()) {
      return standing;
    }
    List<Verdict> known = opposing.stream().flatMap(it -> Stream.ofNullable(it.verdict())).toList();
    return Standing.inConflict(
        known.isEmpty()
            ? known
            : Stream.concat(Stream.ofNullable(standing.verdict()), known.stream()).toList(),
        Ruling.PENDING);
  }

  /**
   * How the other subjects stand that keep two of these records apart, or may, where {@link
   * Precedence} cannot tell which comes first. That takes several rules, whose clusters overlap.
   *
   * @param isApart picks the judgements that an earlier release kept from the subject's own. A pair
   *     comes before its cluster unless they are such
   */
  public List<Standing> opposing(Occurrence own, Predicate<Judgement> isApart) {
    if (!view.timeline().hasHadSeveralRules()) {
      return List.of();
    }
    List<Subject.Name> names = own.names();
    return view.everDistinctOverlapping(names)
        .filter(it -> it.records() != own.records())
        .flatMap(
            it ->
                own.run().find(it).stream()
                    .filter(
                        other ->
                            Math.min(own.size(), other.size()) == 2
                                ? it.judgements().lastThatMayHold(other).stream()
                                    .filter(last -> last.finding() != null)
                                    .allMatch(isApart)
                                : !(yieldsTo(own, other) || yieldsTo(other, own)))
                    .filter(other -> shareAPair(own, other))
                    .map(other -> it.judgements().on(other)))
        .filter(it -> it.ruling().separates())
        .toList();
  }

  /**
   * Whether it makes a difference to give a subject the finding that it shows, because an
   * overlapping cluster has had the opposite since.
   */
  public boolean isWorthRepeating(Verdict.Finding finding, Occurrence occurrence) {
    Judgement last = judgements().giving(finding, occurrence);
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
    return old.confirms()
        && !old.hasLapsedBy(run.number())
        && run.find(this)
            .filter(
                it ->
                    standing().stream()
                        .anyMatch(
                            later ->
                                later.confirms()
                                    && later.serial() > old.serial()
                                    && !isVoid(later, it, run.number())))
            .filter(it -> isVoid(old, it, run.number()))
            .isPresent();
  }

  /**
   * This cluster's verdicts of distinct that came after another cluster was confirmed.
   *
   * @param lastRun verdicts on later runs do not count
   */
  public Stream<Judgement> overruling(Judgement confirmation, long lastRun) {
    VerdictEvent confirmed = confirmation.event();
    if (!confirmed.isKnownToBeOnACluster()
        || confirmed.key().records(confirmed.rule()) == records()) {
      return Stream.empty();
    }
    return standing().stream()
        .flatMap(it -> it.distinctOnACluster().stream())
        .filter(it -> it.serial() > confirmation.serial() && it.run() <= lastRun)
        .filter(it -> it.follows(confirmation));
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

  /** Whether it has had a finding at some time, as a pair or a cluster. */
  public boolean hasHad(Verdict.Finding finding) {
    return events()
        .flatMap(it -> Stream.ofNullable(it.event().verdict()))
        .anyMatch(it -> it.finding() == finding);
  }

  /** Whether it has had a finding as a whole cluster, after some event. */
  public boolean wasAClusterWith(Verdict.Finding finding, long serial) {
    return events().anyMatch(it -> it.serial() > serial && it.event().givesACluster(finding));
  }

  /** The judgements that nobody has replaced. */
  public List<Judgement> standing() {
    return judgements().standing();
  }

  @Override
  public List<Subject.Name> firstNames() {
    return histories.getFirst().names();
  }

  /**
   * All records, by office. Of a large cluster that 0.4.0 judged, and that no kept run has had
   * since, only the first are known.
   */
  @Override
  public List<Subject.Name> names() {
    return size() <= VerdictEvent.NAMED_RECORDS
        ? firstNames()
        : MemberList.of(view, records(), size()).orElse(firstNames());
  }

  @Override
  public int size() {
    return histories.getFirst().size();
  }

  public long anchor() {
    return histories.getFirst().key().anchor();
  }

  @Override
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

  private boolean isVoid(Judgement confirmation, Occurrence occurrence, long lastRun) {
    return confirmation.event().isKnownToBeOnACluster()
        && view.everDistinctOverlapping(occurrence.names())
            .flatMap(it -> it.overruling(confirmation, lastRun).map(it::asJudgedBy))
            .anyMatch(
                it ->
                    occurrence.underAllRules().stream()
                        .anyMatch(now -> it.sharesAPairWith(asJudgedBy(confirmation), now)));
  }

  /** A part yields to a cluster around it. Between two parts, {@link Precedence} decides too. */
  private static boolean yieldsTo(Occurrence part, Occurrence other) {
    return !part.isAWholeClusterUnderAnyRule()
        && (!other.isAWholeClusterUnderAnyRule()
            || Set.copyOf(other.names()).containsAll(part.names()));
  }

  private static boolean shareAPair(Occurrence one, Occurrence other) {
    RunSubjects run = one.run();
    List<Subject.Name> shared =
        one.names().stream().filter(Set.copyOf(other.names())::contains).toList();
    return run.result().rules().stream()
        .anyMatch(
            it -> Partners.existAmong(run.result(), run.numbersOf(shared, it), (_, _) -> true));
  }
}
