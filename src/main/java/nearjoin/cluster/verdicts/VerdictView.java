package nearjoin.cluster.verdicts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.cluster.log.VerdictLog;
import nearjoin.common.codec.Hashes;
import nearjoin.results.segment.LiveSegment;
import org.jspecify.annotations.Nullable;

/** All events up to one moment. It never changes, and any number of threads may read it. */
public final class VerdictView {
  private final VerdictLog.Head head;
  private final List<VerdictFile> files;
  private final Map<Long, List<VerdictFile.Row>> recent;
  private final AnchorFilter filter;

  /** Goes on with an earlier view's filter, while that has room. */
  VerdictView(VerdictLog.Head head, List<VerdictFile> files, @Nullable VerdictView earlier) {
    this.head = head;
    this.files = files;
    recent = recentRows().collect(Collectors.groupingBy(VerdictFile.Row::anchor));
    boolean reuses =
        earlier != null && earlier.serial() <= serial() && earlier.filter.hasRoomFor(serial());
    filter = earlier != null && reuses ? earlier.filter : new AnchorFilter(2 * serial());
    anchorsAfter(earlier != null && reuses ? earlier.serial() : 0).forEach(filter::add);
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

  /** The histories in which a verdict has lapsed at some time. */
  public Stream<VerdictHistory> withLapses() {
    LongStream recentLapses =
        recentRows()
            .filter(row -> row.decode().event().kind() == VerdictEvent.Kind.LAPSED)
            .mapToLong(VerdictFile.Row::anchor);
    return histories(
        LongStream.concat(
            recentLapses,
            files.stream().flatMapToLong(it -> it.anchorsOf(VerdictEvent.Kind.LAPSED))));
  }

  /** The histories that have an event after this one, and others with their anchors. */
  Stream<VerdictHistory> changedAfter(long serial) {
    return histories(anchorsAfter(serial));
  }

  /** The histories that are filed under a record of some clusters. */
  Stream<VerdictHistory> within(LiveSegment segment, BitSet clusters) {
    if (serial() == 0) {
      return Stream.empty();
    }
    return Arrays.stream(AnchorScan.of(segment, clusters, filter))
        .boxed()
        .flatMap(anchor -> anchoredAt(anchor).stream());
  }

  /** The histories that have one of these events, and others with their anchors. */
  Stream<VerdictHistory> withEvents(LongPredicate serials) {
    return histories(
        LongStream.concat(
            files.stream().flatMapToLong(file -> file.anchorsOf(serials)),
            recentRows()
                .filter(row -> serials.test(row.serial()))
                .mapToLong(VerdictFile.Row::anchor)));
  }

  /** Empty if there is no such event. It leaves out the note, which may be erased. */
  OptionalLong hashOfEvent(long serial) {
    return withEvents(other -> other == serial)
        .flatMap(history -> history.events().stream())
        .filter(it -> it.serial() == serial)
        .mapToLong(it -> Hashes.digest(it.event().withoutNote().encode()))
        .findAny();
  }

  VerdictLog.Head head() {
    return head;
  }

  List<VerdictFile> files() {
    return files;
  }

  Stream<VerdictFile.Row> recentRows() {
    return IntStream.range(0, head.recent().size())
        .mapToObj(at -> VerdictFile.Row.of(head.flushedUpTo() + 1 + at, head.recent().get(at)));
  }

  private LongStream anchorsAfter(long serial) {
    return LongStream.concat(
        files.stream().flatMapToLong(file -> file.anchorsAfter(serial)),
        recentRows().filter(row -> row.serial() > serial).mapToLong(VerdictFile.Row::anchor));
  }

  /** Ascending. A stream's own {@code distinct} would box them all. */
  static long[] distinct(LongStream anchors) {
    long[] sorted = anchors.toArray();
    Arrays.parallelSort(sorted);
    return IntStream.range(0, sorted.length)
        .filter(at -> at == 0 || sorted[at] != sorted[at - 1])
        .mapToLong(at -> sorted[at])
        .toArray();
  }

  private Stream<VerdictHistory> histories(LongStream anchors) {
    return Arrays.stream(distinct(anchors)).boxed().flatMap(anchor -> anchoredAt(anchor).stream());
  }

  List<VerdictHistory> anchoredAt(long anchor) {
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
