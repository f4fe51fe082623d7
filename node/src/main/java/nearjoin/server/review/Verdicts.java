package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import nearjoin.cluster.log.InterimReport;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.results.query.ClusterFilter;
import nearjoin.results.query.Clusters;
import nearjoin.results.segment.LiveSegment;
import nearjoin.server.node.Control;
import nearjoin.server.node.voter.PinnedInterim;
import nearjoin.server.node.voter.PinnedResult;
import nearjoin.verdicts.VerdictWriter;
import nearjoin.verdicts.model.Judgements;
import nearjoin.verdicts.model.Occurrence;
import nearjoin.verdicts.model.Partners;
import nearjoin.verdicts.model.Precedence;
import nearjoin.verdicts.model.Ruling;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Standing;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.model.VerdictHistory;
import nearjoin.verdicts.store.Indexed;
import nearjoin.verdicts.store.Mark;
import nearjoin.verdicts.store.RecordStates;
import nearjoin.verdicts.store.RunVerdicts;
import nearjoin.verdicts.store.VerdictReader;
import nearjoin.verdicts.store.VerdictStore;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts on one run, for one request. A subject is the ascending records of a pair or of a
 * whole cluster.
 */
public final class Verdicts {
  /** In place of a revision, for a write that replaces whatever it finds. */
  public static final long ANY = VerdictWriter.ANY;

  private final VerdictStore store;
  private final RunSubjects run;
  private @Nullable VerdictReader reader;
  private @Nullable RunVerdicts index;
  private @Nullable EffectiveVerdicts effective;

  /**
   * One line of a subject's history.
   *
   * @param verdict if one was given, or an assignee
   * @param by empty for what the voters did by themselves
   * @param rule under which an earlier release filed it
   * @param holds whether it is the verdict that this run shows
   */
  public record Change(
      long revision,
      Kind kind,
      @Nullable Verdict verdict,
      String by,
      Instant at,
      long run,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String rule,
      boolean holds) {}

  public enum Kind {
    @JsonProperty("given")
    GIVEN,
    @JsonProperty("withdrawn")
    WITHDRAWN,
    @JsonProperty("assigned")
    ASSIGNED,
    @JsonProperty("imported")
    IMPORTED,
    @JsonProperty("carried")
    CARRIED,
    @JsonProperty("lapsed")
    LAPSED,
    @JsonProperty("notes_erased")
    NOTES_ERASED;

    private static Kind of(VerdictEvent event) {
      Verdict verdict = event.verdict();
      if (event.isAnAssignment()) {
        return ASSIGNED;
      }
      // A withdrawal leaves the assignee.
      return verdict != null && verdict.finding() == null
          ? WITHDRAWN
          : valueOf(event.kind().name());
    }
  }

  public Verdicts(PinnedResult pinned, Control control) {
    store = control.verdicts();
    run = new RunSubjects(pinned.report(), pinned.result());
  }

  Verdicts(PinnedInterim interim, Control control) {
    store = control.verdicts();
    run = store.subjectsOf(new InterimReport(interim.facts(), interim.report()), interim.result());
  }

  public Standing standing(int... subject) {
    return reader().on(subject);
  }

  /** The verdict that counts for a pair. Its records may come in either order. */
  synchronized EffectiveVerdicts.Found effective(int one, int other) {
    int a = Math.min(one, other);
    int b = Math.max(one, other);
    Clusters clusters = run.result().clusters();
    // Most clusters are one pair, and need not wait for the index.
    if (serial() == 0
        || (!run.hasSeveralRules() && clusters.size(clusters.numberOf(a).orElseThrow()) == 2)) {
      return new EffectiveVerdicts.Found(Precedence.Source.PAIR, 2, standing(a, b));
    } else if (effective == null) {
      RunVerdicts all = index();
      effective = new EffectiveVerdicts(reader(), all);
    }
    return effective.on(a, b);
  }

  /** Null also if one is pending. */
  public @Nullable Verdict on(int... subject) {
    return standing(subject).verdict();
  }

  /** Changes with each verdict, withdrawal and erasure of notes. It is 0 if there has been none. */
  public long revision(int... subject) {
    return reader().view().serial() == 0 ? 0 : reader().judgements(subject).revision();
  }

  /** See {@link RunSubjects#cutoffs}. */
  Map<String, Position> cutoffs(int... subject) {
    return run.cutoffs(subject);
  }

  /** The serial number of the last event, on any subject, that this request's reads reflect. */
  long serial() {
    return reader().view().serial();
  }

  /** Oldest first. */
  public List<Change> history(int... subject) {
    return changes(reader().judgements(subject), on(subject));
  }

  /** That of two records that need no longer be a pair. No line of it is marked as holding. */
  public List<Change> history(PairName name) {
    return changes(reader().judgements(first(name), second(name)), null);
  }

  /** Every verdict that holds in this run, or is pending. */
  public Stream<VerdictReader.Applied> all() {
    return reader().all();
  }

  public ClusterFilter having(Predicate<Mark> wanted) {
    return index().having(wanted);
  }

  public ClusterFilter unreviewed() {
    return index().unreviewed();
  }

  /** The clusters that are in conflict, or have a pair or part that is. It reads every verdict. */
  ClusterFilter inConflict() {
    int[] records =
        all()
            .filter(it -> !it.standing().conflict().isEmpty())
            .flatMap(it -> it.occurrence().underAllRules().stream())
            .mapToInt(it -> it.subject().records()[0])
            .toArray();
    return (_, segment, clusters) -> {
      BitSet found = new BitSet();
      Arrays.stream(records)
          .filter(segment::has)
          .forEach(it -> found.set(segment.clusters().of(it - segment.firstRecord())));
      clusters.and(found);
    };
  }

  /** It may be newer than what was read so far, and all later reads then are too. */
  synchronized RunVerdicts index() {
    if (index == null) {
      Indexed<RunVerdicts> found = uninterrupted(reader()::index);
      reader = found.reader();
      index = found.index();
    }
    return index;
  }

  RecordStates states() {
    RunVerdicts all = index();
    return reader().states(all);
  }

  /** See {@link SegmentVerdicts#shared}. Takes any record of the cluster. */
  Ruling sharedBy(int record) {
    if (serial() == 0 || !run.hasSeveralRules()) {
      return Ruling.NONE;
    }
    LiveSegment home = run.result().segments().ofRecord(record);
    int cluster = home.clusters().of(record - home.firstRecord());
    return index().of(home).shared().getOrDefault(cluster, Ruling.NONE);
  }

  /** See {@link VerdictWriter#put}. */
  public long put(int[] subject, @Nullable Verdict verdict, long seenRevision, String by)
      throws InterruptedException {
    return writer().put(subject, verdict, seenRevision, by);
  }

  /** See {@link VerdictWriter#putAll}. */
  public long putAll(Stream<int[]> subjects, Verdict verdict, long seenSerial)
      throws InterruptedException {
    return writer().putAll(subjects, verdict, seenSerial);
  }

  /** See {@link VerdictWriter#assign}. */
  void assign(int[] subject, @Nullable String assignee, String by) throws InterruptedException {
    writer().assign(subject, assignee, by);
  }

  /** Under all rules. Returns whether the subject ever had a verdict. */
  public boolean eraseNotes(int[] subject, String by) throws InterruptedException {
    return writer().eraseNotes(run.of(subject).key(), run.result().records().rule(subject[0]), by);
  }

  /** Also of two records that are no longer a pair. */
  public boolean eraseNotes(PairName name, String by) throws InterruptedException {
    return writer()
        .eraseNotes(Subject.keyOf(name.rule(), first(name), second(name)), name.rule(), by);
  }

  /** Those of the former clusters, up to this run, that had one of a cluster's pairs. */
  public void eraseNotesOfFormerClusters(int[] cluster, String by) throws InterruptedException {
    var _ =
        writer()
            .eraseNotesOfFormerClusters(
                run.occurrence(cluster).names(),
                it ->
                    run.find(it).filter(Occurrence::isAWholeClusterUnderAnyRule).isPresent()
                        || !hasAPairAmong(Set.copyOf(it.names()), cluster),
                by);
  }

  private boolean hasAPairAmong(Set<Subject.Name> names, int[] cluster) {
    return Partners.existAmong(
        run.result(),
        Arrays.stream(cluster).filter(it -> names.contains(run.name(it))).toArray(),
        (_, _) -> true);
  }

  /** See {@link VerdictReader#pairsWithNotes}. */
  public long pairsWithNotes(int[] cluster) {
    return reader().pairsWithNotes(cluster);
  }

  /** Those of the clusters up to this run that had both records. Returns whether any was judged. */
  public boolean eraseNotesOfClusters(PairName name, String by) throws InterruptedException {
    return writer().eraseNotesOfFormerClusters(List.of(first(name), second(name)), _ -> false, by);
  }

  /** An assignment repeats the verdict, but the line that holds is the one that gave it. */
  private static List<Change> changes(Judgements judgements, @Nullable Verdict shown) {
    long holding =
        judgements.events().stream()
            .filter(it -> shown != null && shown.differsOnlyInAssigneeFrom(it.event().verdict()))
            .filter(
                it -> shown != null && (shown.finding() == null || !it.event().isAnAssignment()))
            .mapToLong(VerdictHistory.Numbered::serial)
            .max()
            .orElse(0);
    return judgements.events().stream()
        .map(
            it -> {
              VerdictEvent event = it.event();
              return new Change(
                  it.serial(),
                  Kind.of(event),
                  event.verdict(),
                  event.doneBy(),
                  event.doneAt(),
                  event.runOnShow(),
                  judgements.ruleOf(event),
                  it.serial() == holding);
            })
        .toList();
  }

  private static Subject.Name first(PairName name) {
    return new Subject.Name(name.officeA(), name.idA());
  }

  private static Subject.Name second(PairName name) {
    return new Subject.Name(name.officeB(), name.idB());
  }

  /** What is read after a write must show it. */
  private synchronized VerdictWriter writer() {
    reader = null;
    index = null;
    effective = null;
    return new VerdictWriter(store, run);
  }

  synchronized VerdictReader reader() {
    if (reader == null) {
      reader =
          new VerdictReader(store, uninterrupted(() -> store.viewFor(run.report().run())), run);
    }
    return reader;
  }

  private static <T> T uninterrupted(Parallel.Single<T> step) {
    try {
      return step.run();

    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new NearjoinException(ErrorCode.NOT_READY, "The node is stopping.", e);
    }
  }
}
