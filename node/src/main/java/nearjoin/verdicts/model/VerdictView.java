package nearjoin.verdicts.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.cluster.log.VerdictLog;
import nearjoin.common.codec.Hashes;
import nearjoin.records.tokens.Rule;
import nearjoin.results.segment.LiveSegment;
import org.jspecify.annotations.Nullable;

/** All events up to one moment. It never changes, and any number of threads may read it. */
public final class VerdictView {
  private final VerdictLog.Head head;
  private final List<VerdictFile> files;
  private final Map<Long, List<VerdictFile.Row>> recent;
  private final AnchorFilter filter;
  private final DistinctClusters distinctClusters;
  private final Timeline timeline;

  /** Goes on with an earlier view's filter, while that has room. */
  public VerdictView(
      VerdictLog.Head head,
      List<VerdictFile> files,
      Timeline timeline,
      @Nullable VerdictView earlier) {
    this.timeline = timeline;
    this.head = head;
    this.files = files;
    recent = recentRows().collect(Collectors.groupingBy(VerdictFile.Row::anchor));
    boolean reuses =
        earlier != null && earlier.serial() <= serial() && earlier.filter.hasRoomFor(serial());
    filter = earlier != null && reuses ? earlier.filter : new AnchorFilter(2 * serial());
    anchorsAfter(earlier != null && reuses ? earlier.serial() : 0).forEach(filter::add);
    distinctClusters =
        earlier != null && earlier.serial() <= serial()
            ? earlier.distinctClusters
            : new DistinctClusters();
  }

  /** That of the last event. */
  public long serial() {
    return head.serial();
  }

  public VerdictHistory history(Subject.Key key) {
    return anchoredAt(key.anchor()).stream()
        .filter(history -> history.key().equals(key))
        .findAny()
        .orElseGet(() -> new VerdictHistory(key, List.of()));
  }

  /** That of some records, given their key under any rule. It may have no history. */
  public SubjectHistory subjectHistory(Subject.Key key, String rule) {
    long records = key.records(rule);
    return new SubjectHistory(
        this,
        anchoredAt(key.anchor()).stream()
            .filter(it -> it.hasAJudgement() && it.records() == records)
            .toList());
  }

  public SubjectHistory subjectHistory(Occurrence occurrence) {
    return subjectHistory(occurrence.subject().key(), occurrence.rule());
  }

  /** That of the records with these {@link Subject.Name#hash}es. */
  public SubjectHistory subjectHistory(long... members) {
    return subjectHistory(Subject.keyOf(Rule.NONE, members), Rule.NONE);
  }

  public Judgements on(Occurrence occurrence) {
    return subjectHistory(occurrence).judgements();
  }

  /** See {@link SubjectHistory#standingOn}. */
  public Standing standingOn(Occurrence occurrence) {
    return subjectHistory(occurrence).standingOn(occurrence);
  }

  /** Whether a cluster, or any of its pairs and parts, may stand otherwise than as of an event. */
  public boolean hasChangedWithin(Occurrence cluster, long serial) {
    if (cluster.subject().records().length == 2 && !cluster.run().hasSeveralRules()) {
      Judgements own = on(cluster);
      if (own.standing().stream().noneMatch(Judgement::confirms)) {
        return own.mayHoldOtherwiseAfter(serial);
      }
    }
    List<Subject.Name> names = cluster.names();
    Set<Subject.Name> members = Set.copyOf(names);
    Predicate<SubjectHistory> changed = it -> it.mayHoldOtherwiseAfter(serial);
    return names.stream()
            .flatMap(it -> subjectHistoriesAt(it.hash()).stream())
            .filter(changed)
            .anyMatch(it -> members.containsAll(it.names()))
        || everDistinctOverlapping(names)
            .anyMatch(it -> it.judgements().revision() > serial && it.mayShareAPairWith(members));
  }

  public List<SubjectHistory> subjectHistoriesAt(long anchor) {
    return anchoredAt(anchor).stream()
        .filter(VerdictHistory::hasAJudgement)
        .collect(
            Collectors.groupingBy(VerdictHistory::records, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(it -> new SubjectHistory(this, it))
        .toList();
  }

  public Timeline timeline() {
    return timeline;
  }

  /** The subject histories in which a verdict has lapsed at some time. */
  public Stream<SubjectHistory> withLapses() {
    LongStream recentLapses =
        recentRows()
            .filter(row -> row.decode().event().kind() == VerdictEvent.Kind.LAPSED)
            .mapToLong(VerdictFile.Row::anchor);
    return subjectHistories(
        LongStream.concat(
            recentLapses,
            files.stream().flatMapToLong(it -> it.anchorsOf(VerdictEvent.Kind.LAPSED))));
  }

  /** The subject histories that have an event after this one, and others with their anchors. */
  public Stream<SubjectHistory> changedAfter(long serial) {
    return subjectHistories(anchorsAfter(serial));
  }

  /**
   * Likewise, but only for some events. Not in parallel: all of the common pool may be waiting for
   * the caller's lock.
   */
  Stream<SubjectHistory> withEventAfter(long serial, Predicate<VerdictEvent> wanted) {
    return subjectHistories(
        LongStream.concat(
            files.stream().flatMapToLong(file -> file.anchorsAfter(serial, wanted)),
            recentRows()
                .filter(row -> row.serial() > serial && wanted.test(row.decode().event()))
                .mapToLong(VerdictFile.Row::anchor)));
  }

  /**
   * The other subjects with two of these records that were ever marked distinct, and perhaps a few
   * more. A pair is filed under either of its records.
   */
  Stream<SubjectHistory> everDistinctOverlapping(List<Subject.Name> names) {
    LongStream ofPairs =
        names.size() == 2
            ? LongStream.empty()
            : names.stream().mapToLong(Subject.Name::hash).filter(filter::mayHave);
    return subjectHistories(LongStream.concat(anchorsOfDistinctClusters(names), ofPairs))
        .filter(it -> it.hasHad(Verdict.Finding.DISTINCT));
  }

  /** Where the clusters with any of these records are filed that were ever marked distinct. */
  public LongStream anchorsOfDistinctClusters(List<Subject.Name> names) {
    return Arrays.stream(distinctClusters.withAnyOf(names, this));
  }

  /** The subject histories that are filed under a record of some clusters. */
  public Stream<SubjectHistory> within(LiveSegment segment, BitSet clusters) {
    if (serial() == 0) {
      return Stream.empty();
    }
    return subjectHistories(Arrays.stream(AnchorScan.of(segment, clusters, filter)));
  }

  /** The subject histories that have one of these events, and others with their anchors. */
  public Stream<SubjectHistory> withEvents(LongPredicate serials) {
    return subjectHistories(anchorsOf(serials));
  }

  /** Empty if there is no such event. It leaves out what may be erased. */
  public OptionalLong hashOfEvent(long serial) {
    return anchorsOf(other -> other == serial)
        .boxed()
        .flatMap(anchor -> anchoredAt(anchor).stream())
        .flatMap(history -> history.events().stream())
        .filter(it -> it.serial() == serial)
        .mapToLong(it -> Hashes.digest(it.event().withoutNote().withoutDigest().encode()))
        .findAny();
  }

  public VerdictLog.Head head() {
    return head;
  }

  public List<VerdictFile> files() {
    return files;
  }

  public Stream<VerdictFile.Row> recentRows() {
    return IntStream.range(0, head.recent().size())
        .mapToObj(at -> VerdictFile.Row.of(head.flushedUpTo() + 1 + at, head.recent().get(at)));
  }

  private LongStream anchorsOf(LongPredicate serials) {
    return LongStream.concat(
        files.stream().flatMapToLong(file -> file.anchorsOf(serials)),
        recentRows().filter(row -> serials.test(row.serial())).mapToLong(VerdictFile.Row::anchor));
  }

  public LongStream anchorsAfter(long serial) {
    return LongStream.concat(
        files.stream().flatMapToLong(file -> file.anchorsAfter(serial)),
        recentRows().filter(row -> row.serial() > serial).mapToLong(VerdictFile.Row::anchor));
  }

  /** Ascending. A stream's own {@code distinct} would box them all. */
  public static long[] distinct(LongStream anchors) {
    long[] sorted = anchors.toArray();
    Arrays.sort(sorted);
    return IntStream.range(0, sorted.length)
        .filter(at -> at == 0 || sorted[at] != sorted[at - 1])
        .mapToLong(at -> sorted[at])
        .toArray();
  }

  private Stream<SubjectHistory> subjectHistories(LongStream anchors) {
    return Arrays.stream(distinct(anchors))
        .boxed()
        .flatMap(anchor -> subjectHistoriesAt(anchor).stream());
  }

  public List<VerdictHistory> anchoredAt(long anchor) {
    if (!filter.mayHave(anchor)) {
      return List.of();
    }
    List<VerdictFile.Row> rows = new ArrayList<>(recent.getOrDefault(anchor, List.of()));
    files.forEach(file -> file.addAnchoredAt(anchor, rows));
    rows.sort(Comparator.comparingLong(VerdictFile.Row::serial));
    Map<Subject.Key, List<VerdictHistory.Numbered>> bySubject = new LinkedHashMap<>();
    for (VerdictFile.Row row : rows) {
      VerdictHistory.Numbered event = row.decode();
      bySubject.computeIfAbsent(event.event().key(), _ -> new ArrayList<>()).add(event);
    }
    return bySubject.entrySet().stream()
        .map(it -> new VerdictHistory(it.getKey(), it.getValue()))
        .toList();
  }
}
