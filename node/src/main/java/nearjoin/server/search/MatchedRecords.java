package nearjoin.server.search;

import com.carrotsearch.hppc.LongIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;

/**
 * An office's records of one result, ready to be searched. It never changes.
 *
 * @param versions by place, or 0. Several rules may each list a record
 * @param unread the places whose versions were replaced, and whose ids have yet to come
 * @param room see {@link WordFilters}
 */
record MatchedRecords(long[] versions, List<WordFilters> filters, BitSet unread, AtomicLong room) {
  private static final int RECORDS_IN_A_PART = 2048;
  private static final int IDS_IN_A_REQUEST = 4096;

  static MatchedRecords of(long[] versions, Snapshot snapshot, long heapBytes) {
    AtomicLong room = new AtomicLong(heapBytes);
    List<WordFilters> filters = filtersOf(Arrays.stream(versions), snapshot, room);
    long[] read = filters.stream().flatMapToLong(WordFilters::versions).toArray();
    BitSet unread = new BitSet();
    for (int place = 0; place < versions.length; place++) {
      unread.set(place, versions[place] != 0 && Arrays.binarySearch(read, versions[place]) < 0);
    }
    return new MatchedRecords(versions, filters, unread, room);
  }

  /** Ignores those that it has already, as from a search at the same time. */
  MatchedRecords with(
      List<SearchRequest.Rewritten> rewritten, Function<Position, Snapshot> snapshots) {
    MatchedRecords next =
        new MatchedRecords(
            versions.clone(), new ArrayList<>(filters), (BitSet) unread.clone(), room);
    rewritten.stream()
        .filter(it -> unread.get(it.place()))
        .collect(
            Collectors.groupingBy(
                SearchRequest.Rewritten::cutoff, LinkedHashMap::new, Collectors.toList()))
        .forEach((cutoff, records) -> next.add(records, snapshots.apply(cutoff)));
    return next;
  }

  /** An answer for fewer records is the start of one for more, so pages follow each other. */
  SearchAnswer find(SearchWords words, int most) {
    if (!unread.isEmpty()) {
      return new SearchAnswer(
          SearchAnswer.Kind.NEEDS_IDS, unread.stream().limit(IDS_IN_A_REQUEST).boxed().toList());
    }
    LongIntHashMap ranks = new LongIntHashMap();
    WordReader reader = new WordReader();
    for (int part = 0; part < filters.size() && ranks.size() <= most; part++) {
      filters
          .get(part)
          .find(
              words,
              reader,
              version -> {
                ranks.putIfAbsent(version, ranks.size());
                return ranks.size() <= most;
              });
    }
    return new SearchAnswer(
        ranks.size() <= most ? SearchAnswer.Kind.ALL : SearchAnswer.Kind.FIRST,
        IntStream.range(0, versions.length)
            .filter(place -> ranks.getOrDefault(versions[place], most) < most)
            .boxed()
            .sorted(Comparator.comparingInt(place -> ranks.get(versions[place])))
            .toList());
  }

  private void add(List<SearchRequest.Rewritten> records, Snapshot snapshot) {
    Map<String, Long> byId = new HashMap<>();
    snapshot.getAll(
        records.stream().map(SearchRequest.Rewritten::id).toList(),
        it -> byId.put(it.id(), it.sequence()));
    for (SearchRequest.Rewritten record : records) {
      versions[record.place()] = byId.getOrDefault(record.id(), 0L);
      unread.clear(record.place());
    }
    filters.addAll(filtersOf(byId.values().stream().mapToLong(it -> it), snapshot, room));
  }

  private static List<WordFilters> filtersOf(
      LongStream versions, Snapshot snapshot, AtomicLong room) {
    long[] sorted = versions.sorted().toArray();
    long[] wanted =
        IntStream.range(0, sorted.length)
            .filter(at -> sorted[at] > (at == 0 ? 0 : sorted[at - 1]))
            .mapToLong(at -> sorted[at])
            .toArray();
    return IntStream.range(0, Math.ceilDiv(wanted.length, RECORDS_IN_A_PART))
        .parallel()
        .map(part -> part * RECORDS_IN_A_PART)
        .mapToObj(
            from ->
                Arrays.copyOfRange(wanted, from, Math.min(wanted.length, from + RECORDS_IN_A_PART)))
        .map(part -> new WordFilters(snapshot, part, room))
        .toList();
  }
}
