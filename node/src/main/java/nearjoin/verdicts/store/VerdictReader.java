package nearjoin.verdicts.store;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.StoredIds;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RecordFinder;
import nearjoin.verdicts.model.Judgements;
import nearjoin.verdicts.model.Occurrence;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Standing;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.SubjectHistory;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictHistory;
import nearjoin.verdicts.model.VerdictView;

/** The verdicts that hold in one run, as of one moment. */
public record VerdictReader(VerdictStore store, VerdictView view, RunSubjects run) {

  /**
   * How a subject stands.
   *
   * @param records those of it that one cluster has, ascending
   */
  public record Applied(Occurrence occurrence, int[] records, Standing standing) {
    /** Whether the cluster has them all. Only under several rules can it have some. */
    boolean isEntire() {
      return records.length >= occurrence.size();
    }

    /** The same for each cluster, of any rule, that has two of its records or more. */
    Stream<Applied> inAllClusters() {
      RunSubjects run = occurrence.run();
      if (occurrence.size() == 2 || !run.hasSeveralRules()) {
        return occurrence.underAllRules().stream()
            .map(it -> new Applied(it, it.subject().records(), standing));
      }
      List<Subject.Name> names = occurrence.names();
      return run.result().rules().stream()
          .flatMapToInt(rule -> Arrays.stream(run.numbersOf(names, rule)))
          .boxed()
          .collect(Collectors.groupingBy(it -> run.result().clusters().numberOf(it).orElse(0)))
          .entrySet()
          .stream()
          .filter(it -> it.getKey() > 0 && it.getValue().size() > 1)
          .map(it -> it.getValue().stream().mapToInt(record -> record).toArray())
          .map(shared -> new Applied(occurrence, shared, standing));
    }
  }

  public Standing on(int... records) {
    if (view.serial() == 0) {
      return Standing.NONE;
    }
    return view.standingOn(run.occurrence(records));
  }

  public Judgements judgements(int... records) {
    return view.on(run.occurrence(records));
  }

  /** A judged subject under each rule that has it, first those that its verdict was given under. */
  public List<Occurrence> underAllRules(Occurrence subject) {
    return Stream.concat(
            view.on(subject).lastThatMayHold(subject).stream()
                .flatMap(it -> it.deciding(subject).stream()),
            subject.underAllRules().stream())
        .distinct()
        .toList();
  }

  /** Also of two records that are no longer a pair. */
  public Judgements judgements(Subject.Name a, Subject.Name b) {
    return view.subjectHistory(a.hash(), b.hash()).judgements();
  }

  /** Each subject once, in no order, and in bounded memory. */
  public Stream<Applied> all() {
    return run.result().segments().all().stream().flatMap(it -> within(it, it.live().toBitSet()));
  }

  /** The subjects that may stand otherwise than they did as of an event, in no order. */
  public Stream<Applied> changedAfter(long serial) {
    return in(view.changedAfter(serial).filter(it -> it.mayHoldOtherwiseAfter(serial)));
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
                                || subjectHistory.judgements().lastThatMayHold(it).stream()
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

  /** Those on some of a segment's clusters, or on their pairs, that no earlier rule has too. */
  Stream<Applied> within(LiveSegment segment, BitSet clusters) {
    return view.within(segment, clusters)
        .flatMap(it -> applied(it, run.find(segment, it).filter(Occurrence::isTheFirst)))
        .filter(it -> !it.standing().equals(Standing.NONE));
  }

  /** The subjects that the run has of some subject histories, however they stand. */
  Stream<Applied> in(Stream<SubjectHistory> subjectHistories) {
    return subjectHistories.flatMap(it -> applied(it, run.find(it)));
  }

  private static Stream<Applied> applied(SubjectHistory history, Optional<Occurrence> found) {
    return found
        .map(it -> new Applied(it, it.subject().records(), history.standingOn(it)))
        .stream();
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
    return view.within(segment, clusters).filter(it -> it.hasHad(Verdict.Finding.DUPLICATE));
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

  /** Takes the {@link #index} that goes with this reader. */
  public RecordStates states(RunVerdicts index) {
    return store.index().states(this, index);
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
    }
    if (run.hasSeveralRules()) {
      // What holds on one rule's clusters then depends on the others'.
      out.text(run.result().digest());
    }
    return Hashes.digest(out.toBytes());
  }
}
