package nearjoin.entities;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
import com.carrotsearch.hppc.ObjectIntHashMap;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import nearjoin.results.RecordTable;
import nearjoin.results.StoredIds;
import nearjoin.results.query.Result;
import nearjoin.results.segment.IdIndex;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.NameIndex;
import nearjoin.results.segment.RankedBits;
import nearjoin.results.segment.RecordFinder;
import nearjoin.results.segment.Search;

/**
 * All that can tie one record to another: a result's clusters, a table's entities, and the active
 * links. Any number of threads may read it.
 */
final class Sources {
  private final Result result;
  private final List<LiveSegment> segments;
  private final List<Exclusions> exclusions;
  private final EntityTable table;
  private final List<Link.Ends> links;

  /** In order, so that their numbers compare as their names do. */
  private final List<String> offices;

  private final ObjectIntHashMap<String> officeNumbers = new ObjectIntHashMap<>();
  private final List<List<LiveSegment>> byRule;
  private final int[] ruleOfSegment;
  private final List<NameIndex> indexes;

  /** For each segment, the numbers here of its own offices. */
  private final List<int[]> officesOfSegment;

  private final long[] usualNameBytes;

  /** By the hash of an end's name, which needs no text to be made. */
  private final LongObjectHashMap<IntArrayList> linksByHash = new LongObjectHashMap<>();

  Sources(
      Result result, Function<LiveSegment, Exclusions> exclusions, EntityTable table, Links links) {
    this.result = result;
    this.table = table;
    this.links = links.active();
    segments = List.copyOf(result.segments().all());
    this.exclusions = segments.stream().map(exclusions).toList();
    Set<String> named = new HashSet<>();
    segments.forEach(it -> named.addAll(it.records().offices()));
    table.segments().forEach(it -> named.addAll(it.offices()));
    for (int link = 0; link < this.links.size(); link++) {
      for (RecordName end : this.links.get(link).both().toList()) {
        named.add(end.office());
        long hash = EntitySegment.hash(end.office(), IdIndex.hash(StoredIds.of(end.id())));
        linksByHash.putIfAbsent(hash, new IntArrayList(1));
        linksByHash.get(hash).add(link);
      }
    }
    offices = named.stream().sorted(RecordTable.BYTEWISE).toList();
    offices.forEach(it -> officeNumbers.put(it, officeNumbers.size()));
    List<String> rules = result.rules();
    byRule = rules.stream().map(it -> new RecordFinder(segments).ofRule(it).segments()).toList();
    ruleOfSegment = segments.stream().mapToInt(it -> rules.indexOf(it.rule())).toArray();
    indexes = segments.stream().map(it -> new NameIndex(it, offices)).toList();
    officesOfSegment =
        segments.stream()
            .map(it -> it.records().offices().stream().mapToInt(this::officeNumber).toArray())
            .toList();
    usualNameBytes =
        segments.stream()
            .map(LiveSegment::records)
            .mapToLong(it -> Names.heapBytes(1, it.storedIds().totalLength() / it.size()))
            .toArray();
  }

  Result result() {
    return result;
  }

  List<LiveSegment> segments() {
    return segments;
  }

  Exclusions exclusions(LiveSegment segment) {
    return exclusions.get(segment.place());
  }

  EntityTable table() {
    return table;
  }

  List<Link.Ends> links() {
    return links;
  }

  int ruleCount() {
    return byRule.size();
  }

  int ruleOf(LiveSegment segment) {
    return ruleOfSegment[segment.place()];
  }

  String office(int number) {
    return offices.get(number);
  }

  /** It is negative for an office of which nothing here has a record. */
  int officeNumber(String office) {
    return officeNumbers.getOrDefault(office, -1);
  }

  /** Takes the segment's own number for the record. */
  int officeNumber(LiveSegment segment, int record) {
    return officesOfSegment.get(segment.place())[segment.records().officeNumber(record)];
  }

  /** The heap for a name whose id has the segment's mean length. */
  long usualNameBytes(LiveSegment segment) {
    return usualNameBytes[segment.place()];
  }

  RecordName name(Names names, int name) {
    return new RecordName(office(names.office(name)), StoredIds.text(names.storedId(name)));
  }

  /** Reports the links that end at a record. */
  void forEachLinkOf(Names names, int name, IntConsumer sink) {
    IntArrayList likely = linksByHash.get(hash(names, name));
    if (likely != null) {
      Arrays.stream(likely.toArray())
          .filter(it -> links.get(it).has(name(names, name)))
          .forEach(sink);
    }
  }

  /** Reports the clusters that have some names under a rule. */
  void findClusters(int rule, Names names, int[] wanted, Parts.Sink sink) {
    List<LiveSegment> own = byRule.get(rule);
    for (long found :
        Search.find(
            wanted,
            names::office,
            names::idHash,
            own.stream().map(it -> indexes.get(it.place()).of(names::storedId)).toList())) {
      if (found != Search.ABSENT) {
        LiveSegment home = own.get(Search.place(found));
        sink.accept(home.place(), home.clusters().of(Search.own(found)));
      }
    }
  }

  /** Reports the rows of the entities that have some names. */
  void findRows(Names names, int[] wanted, Parts.Sink sink) {
    List<Search.Index> rows =
        IntStream.range(0, table.segments().size()).mapToObj(it -> indexOfRows(it, names)).toList();
    for (long found : Search.find(wanted, names::office, name -> hash(names, name), rows)) {
      if (found != Search.ABSENT) {
        sink.accept(Search.place(found), Search.own(found));
      }
    }
  }

  private long hash(Names names, int name) {
    return EntitySegment.hash(office(names.office(name)), names.idHash(name));
  }

  private Search.Index indexOfRows(int place, Names names) {
    EntitySegment segment = table.segments().get(place);
    RankedBits live = table.live(place);
    return (name, office, hash) -> {
      int row =
          segment.mayHave(hash)
              ? segment.rowOf(segment.find(office(office), names.storedId(name), hash))
              : EntitySegment.NONE;
      return row != EntitySegment.NONE && live.contains(row) ? row : EntitySegment.NONE;
    };
  }
}
