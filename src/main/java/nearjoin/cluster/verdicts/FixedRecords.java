package nearjoin.cluster.verdicts;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where to find each {@link Fix} of one run, as of one event, in 20 bytes. It never changes. */
public final class FixedRecords implements LatestState.State {
  private static final OfOffice NONE = new Found().sorted();

  private final long serial;
  private final Map<String, OfOffice> byOffice;

  /**
   * One office's records by their hashes, each with the anchor of a history that says so.
   *
   * @param firsts where each record's first entry is
   */
  private record OfOffice(long[] records, long[] anchors, int[] firsts) {}

  private FixedRecords(long serial, Map<String, OfOffice> byOffice) {
    this.serial = serial;
    this.byOffice = byOffice;
  }

  /** Reads every history in which a verdict has lapsed. */
  static FixedRecords of(VerdictReader reader) {
    return new FixedRecords(0, Map.of())
        .with(reader, new ConcurrentHashMap<>(), reader.view().withLapses());
  }

  public int count(String office) {
    return byOffice.getOrDefault(office, NONE).firsts().length;
  }

  /** One of an office's fixes, in an order that holds from run to run. */
  public Fix get(VerdictReader reader, String office, int index) {
    OfOffice own = byOffice.getOrDefault(office, NONE);
    int at = own.firsts()[index];
    List<VerdictHistory> histories = reader.view().anchoredAt(own.anchors()[at]);
    // A lone history must be the one, which spares a search of all segments for its records.
    return (histories.size() == 1
            ? Fix.possibleIn(histories.getFirst(), reader).stream()
            : histories.stream().flatMap(history -> Fix.allIn(history, reader).stream()))
        .filter(fix -> fix.hash() == own.records()[at])
        .findFirst()
        .orElseThrow();
  }

  @Override
  public long serial() {
    return serial;
  }

  /**
   * The state for a reader of the same run.
   *
   * @param changed the histories that differ between this state's view and the reader's
   */
  FixedRecords movedTo(VerdictReader reader, List<VerdictHistory> changed) {
    List<VerdictHistory> lapsed = changed.stream().filter(VerdictHistory::hasEverLapsed).toList();
    LongHashSet anchors = new LongHashSet();
    lapsed.forEach(history -> anchors.add(history.key().anchor()));
    List<VerdictHistory> again =
        Arrays.stream(anchors.toArray())
            .boxed()
            .flatMap(anchor -> reader.view().anchoredAt(anchor).stream())
            .toList();
    Map<String, Found> found = new ConcurrentHashMap<>();
    Stream.concat(lapsed.stream(), again.stream())
        .flatMap(history -> history.names().stream())
        .forEach(name -> found.computeIfAbsent(name.office(), office -> allBut(office, anchors)));
    return with(reader, found, again.stream());
  }

  private Found allBut(String office, LongHashSet anchors) {
    OfOffice own = byOffice.getOrDefault(office, NONE);
    Found kept = new Found();
    IntStream.range(0, own.records().length)
        .filter(at -> !anchors.contains(own.anchors()[at]))
        .forEach(at -> kept.add(own.records()[at], own.anchors()[at]));
    return kept;
  }

  private FixedRecords with(
      VerdictReader reader, Map<String, Found> found, Stream<VerdictHistory> histories) {
    histories
        .parallel()
        .forEach(
            history -> {
              for (Fix fix : Fix.allIn(history, reader)) {
                found
                    .computeIfAbsent(fix.record().office(), _ -> new Found())
                    .add(fix.hash(), history.key().anchor());
              }
            });
    Map<String, OfOffice> all = new ConcurrentHashMap<>(byOffice);
    found.entrySet().parallelStream().forEach(it -> all.put(it.getKey(), it.getValue().sorted()));
    return new FixedRecords(reader.view().serial(), all);
  }

  private static final class Found {
    private final LongArrayList records = new LongArrayList();
    private final LongArrayList anchors = new LongArrayList();

    synchronized void add(long record, long anchor) {
      records.add(record);
      anchors.add(anchor);
    }

    synchronized OfOffice sorted() {
      int[] order =
          IndirectSort.mergesort(
              0,
              records.size(),
              (a, b) ->
                  records.get(a) == records.get(b)
                      ? Long.compare(anchors.get(a), anchors.get(b))
                      : Long.compare(records.get(a), records.get(b)));
      long[] hashes = Arrays.stream(order).mapToLong(records::get).toArray();
      return new OfOffice(
          hashes,
          Arrays.stream(order).mapToLong(anchors::get).toArray(),
          IntStream.range(0, order.length)
              .filter(at -> at == 0 || hashes[at] != hashes[at - 1])
              .toArray());
    }
  }
}
