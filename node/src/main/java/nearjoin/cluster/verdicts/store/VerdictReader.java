package nearjoin.cluster.verdicts.store;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.cluster.verdicts.model.Judgements;
import nearjoin.cluster.verdicts.model.RuleSuccession;
import nearjoin.cluster.verdicts.model.RunSubjects;
import nearjoin.cluster.verdicts.model.Standing;
import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.cluster.verdicts.model.SubjectHistory;
import nearjoin.cluster.verdicts.model.Verdict;
import nearjoin.cluster.verdicts.model.VerdictHistory;
import nearjoin.cluster.verdicts.model.VerdictView;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.StoredIds;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RecordFinder;

/** The verdicts that hold in one run, as of one moment. */
public record VerdictReader(VerdictStore store, VerdictView view, RunSubjects run) {

  /** How some records stand, ascending. They have a verdict, or one is pending. */
  public record Applied(int[] records, Standing standing) {}

  public Standing on(int... records) {
    if (view.serial() == 0) {
      return Standing.NONE;
    }
    return view.standingOn(run.occurrence(records));
  }

  public Judgements judgements(int... records) {
    return view.on(run.occurrence(records));
  }

  /** Also of two records that are no longer a pair. */
  public Judgements judgements(String rule, Subject.Name a, Subject.Name b) {
    return view.subjectHistory(Subject.keyOf(rule, a, b), rule).under(rule, run.number());
  }

  /** In no order, and in bounded memory. */
  public Stream<Applied> all() {
    return run.result().segments().all().stream().flatMap(it -> within(it, it.live().toBitSet()));
  }

  /** The subjects that may stand otherwise than they did as of an event, in no order. */
  public Stream<Applied> changedAfter(long serial) {
    List<LiveSegment> segments = run.result().segments().all();
    return view.changedAfter(serial)
        .filter(it -> it.mayHoldOtherwiseAfter(serial))
        .flatMap(
            subjectHistory -> segments.stream().flatMap(it -> in(it, Stream.of(subjectHistory))));
  }

  /**
   * The records of each smaller cluster that was judged and now lies within this one, the smallest
   * first. Overruled ones are among them.
   */
  public List<int[]> judgedParts(int... cluster) {
    LiveSegment home = run.result().segments().ofRecord(cluster[0]);
    BitSet one = new BitSet();
    one.set(home.clusters().of(cluster[0] - home.firstRecord()));
    return view.within(home, one)
        .flatMap(
            subjectHistory ->
                run
                    .find(home, subjectHistory)
                    .filter(
                        it ->
                            subjectHistory.size() > 2
                                || subjectHistory.on(it).lastThatMayHold(it).stream()
                                    .anyMatch(last -> last.event().isKnownToBeOnACluster()))
                    .stream())
        .map(it -> it.subject().records())
        .filter(it -> it.length < cluster.length)
        .filter(it -> Arrays.binarySearch(cluster, it[0]) >= 0)
        .sorted(Comparator.comparingInt(it -> it.length))
        .toList();
  }

  /** How many pairs among a cluster's records have a note in a history of their own. */
  public long pairsWithNotes(int... cluster) {
    Set<Subject.Name> members = Set.copyOf(run.occurrence(cluster).names());
    return members.stream()
        .flatMap(it -> view.subjectHistoriesAt(it.hash()).stream())
        .filter(it -> it.size() == 2 && members.containsAll(it.names()))
        .filter(it -> it.histories().stream().anyMatch(VerdictHistory::hasNotes))
        .count();
  }

  /** Those on some of a segment's clusters, or on their pairs. */
  Stream<Applied> within(LiveSegment segment, BitSet clusters) {
    return in(segment, view.within(segment, clusters))
        .filter(it -> !it.standing().equals(Standing.NONE));
  }

  /** The subjects that a segment has of some subject histories, however they stand. */
  Stream<Applied> in(LiveSegment segment, Stream<SubjectHistory> subjectHistories) {
    return subjectHistories.flatMap(
        subjectHistory ->
            run.find(segment, subjectHistory).stream()
                .map(it -> new Applied(it.subject().records(), subjectHistory.standingOn(it))));
  }

  /**
   * The histories of the judged clusters and parts of a segment that some distinct ones may
   * overrule.
   */
  Stream<SubjectHistory> overlapping(LiveSegment segment, List<Subject.Name> distinct) {
    if (distinct.isEmpty()) {
      return Stream.empty();
    }
    RecordFinder finder = new RecordFinder(List.of(segment));
    BitSet clusters = new BitSet();
    distinct.stream()
        .flatMapToInt(it -> Arrays.stream(finder.versionsOf(it.office(), StoredIds.of(it.id()))))
        .forEach(it -> clusters.set(segment.clusters().of(it - segment.firstRecord())));
    return view.within(segment, clusters)
        .filter(it -> it.wasAClusterWith(Verdict.Finding.DUPLICATE, 0));
  }

  /**
   * Throws {@code NOT_READY} if the leader has yet to tell which verdicts have lapsed in this run.
   */
  public void requireLapsesKnown() {
    if (view.serial() > 0 && view.head().triedRun() < run.number()) {
      throw new NearjoinException(
          ErrorCode.NOT_READY, "The verdicts are still being carried to run " + run.number() + ".");
    }
  }

  /** For lists and counts by verdict. */
  public Indexed<RunVerdicts> index() throws InterruptedException {
    return store.index().verdicts(this);
  }

  public Indexed<FormerFindings> formerFindings() throws InterruptedException {
    return store.index().formerFindings(this);
  }

  VerdictReader with(VerdictView other) {
    return new VerdictReader(store, other, run);
  }

  /** A hash of all that decides what holds on a segment's records, apart from the events. */
  long context() {
    ByteWriter out = new ByteWriter();
    run.report()
        .cutoffs()
        .forEach(
            (office, cutoff) -> {
              if (cutoff.incarnation() != 0) {
                out.text(office).number(cutoff.incarnation());
              }
            });
    for (String rule : run.result().rules()) {
      run.reading(rule).write(out.text(rule));
      RuleSuccession.Scope scope = view.succession().scopeOf(rule, run.number());
      scope.others().forEach((other, before) -> out.text(other).number(before));
      scope.alike().forEach(out::text);
      scope.kin().forEach((from, kin) -> out.number(from).text(kin.toString()));
    }
    return Hashes.digest(out.toBytes());
  }
}
