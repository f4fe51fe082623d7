package nearjoin.results.segment;

import static nearjoin.common.codec.ByteReader.malformed;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import nearjoin.results.OfficeRecords;
import nearjoin.results.PairTable;
import nearjoin.results.RecordTable;
import nearjoin.results.blocks.Block;
import nearjoin.results.blocks.CountedBlock;

/** Reads some of a result's clusters, with all or none of each block's, into one {@link Graph}. */
public final class GraphLoader {
  private final Segments segments;

  /** The result's numbers, ascending. */
  private final int[] records;

  private final int[] indexes;
  private final int[] blocks;
  private final Graph graph;

  /** Takes a set of clusters for each segment. */
  public GraphLoader(Segments segments, List<BitSet> clusters) {
    this.segments = segments;
    List<LiveSegment> all = segments.all();
    records = concat(all, it -> membersOf(it, clusters.get(it.place())));
    blocks =
        concat(
            all, it -> it.blocksOf(clusters.get(it.place())::get).map(at -> it.firstBlock() + at));
    indexes = new int[records.length];
    RecordTable table = readRecords();
    int[] births = new int[records.length];
    int[] clusterBirths = new int[records.length];
    for (int at = 0; at < records.length; at++) {
      LiveSegment home = segments.ofRecord(records[at]);
      births[indexes[at]] = home.segment().birth(records[at] - home.firstRecord());
      clusterBirths[indexes[at]] = home.clusterRangeOf(records[at]).birth();
    }
    PairTable.Builder pairs = new PairTable.Builder();
    for (LiveSegment segment : all) {
      segment.forEachListed(
          clusters.get(segment.place()),
          (a, b, overlap, union) -> pairs.accept(indexOf(a), indexOf(b), overlap, union));
    }
    graph =
        new Graph(
            segments.manifest().threshold(),
            table,
            births,
            clusterBirths,
            pairs.buildSorted(table.size()),
            Arrays.stream(blocks).parallel().mapToObj(this::readBlock).toList());
  }

  public Graph graph() {
    return graph;
  }

  /** The graph's index for one of the result's records. */
  public int indexOf(int record) {
    return indexes[placeIn(records, record)];
  }

  /** For each of the graph's records, the result's number for it. */
  public int[] numbersInResult() {
    int[] numbers = new int[records.length];
    IntStream.range(0, records.length).forEach(at -> numbers[indexes[at]] = records[at]);
    return numbers;
  }

  /** The graph's number for one of the result's blocks. */
  public int blockOf(int block) {
    return placeIn(blocks, block);
  }

  private RecordTable readRecords() {
    Map<String, IntArrayList> placesByOffice = new HashMap<>();
    for (int from = 0, to; from < records.length; from = to) {
      LiveSegment home = segments.ofRecord(records[from]);
      String office = home.records().office(records[from] - home.firstRecord());
      int end = home.firstRecord() + home.records().end(office);
      IntArrayList places = placesByOffice.computeIfAbsent(office, _ -> new IntArrayList());
      for (to = from; to < records.length && records[to] < end; to++) {
        places.add(to);
      }
    }
    RecordTable table =
        RecordTable.of(
            placesByOffice.entrySet().parallelStream()
                .map(it -> readOffice(it.getKey(), it.getValue().toArray()))
                .toList());
    placesByOffice.forEach(
        (office, places) -> places.stream().forEach(at -> indexes[at] += table.start(office)));
    return table;
  }

  /** Notes each record's index within the office. */
  private OfficeRecords readOffice(String office, int[] places) {
    long[] sequences = new long[places.length];
    for (int at = 0; at < places.length; at++) {
      LiveSegment home = segments.ofRecord(records[places[at]]);
      sequences[at] = home.records().sequences().get(records[places[at]] - home.firstRecord());
    }
    OfficeRecords.Builder part = new OfficeRecords.Builder(office);
    int next = 0;
    for (int at :
        IndirectSort.mergesort(
            0, places.length, (x, y) -> Long.compare(sequences[x], sequences[y]))) {
      LiveSegment home = segments.ofRecord(records[places[at]]);
      int record = records[places[at]] - home.firstRecord();
      byte[] id = home.records().storedId(record);
      part.add(sequences[at], id, 0, id.length, home.records().kind(record), home.digest(record));
      indexes[places[at]] = next++;
    }
    return part.build();
  }

  private CountedBlock readBlock(int number) {
    LiveSegment home = segments.ofBlock(number);
    CountedBlock counted = home.block(number - home.firstBlock());
    int[] members =
        Arrays.stream(counted.block().records())
            .map(at -> indexOf(home.firstRecord() + at))
            .toArray();
    return new CountedBlock(new Block(members, counted.block().sets()), counted.counts());
  }

  private static IntStream membersOf(LiveSegment segment, BitSet clusters) {
    BitSet members = new BitSet();
    clusters.stream()
        .forEach(it -> Arrays.stream(segment.clusters().members(it)).forEach(members::set));
    return members.stream().map(record -> segment.firstRecord() + record);
  }

  private static int[] concat(List<LiveSegment> all, Function<LiveSegment, IntStream> numbers) {
    return all.parallelStream().map(it -> numbers.apply(it).toArray()).toList().stream()
        .flatMapToInt(Arrays::stream)
        .toArray();
  }

  private static int placeIn(int[] ascending, int number) {
    int place = Arrays.binarySearch(ascending, number);
    if (place < 0) {
      throw malformed("a record or block outside the clusters that were read");
    }
    return place;
  }
}
