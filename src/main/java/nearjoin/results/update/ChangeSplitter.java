package nearjoin.results.update;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.results.DisjointSets;
import nearjoin.results.OfficeRecords;
import nearjoin.results.PairTable;
import nearjoin.results.RecordTable;
import nearjoin.results.blocks.Block;

/** Cuts changes into parts that share no cluster, so that a voter needs the heap for only one. */
final class ChangeSplitter {
  private final Changes changes;
  private final Footprint footprint;
  private final int named;

  /** For each named record, and then for each of the footprint's groups. */
  private final int[] partOf;

  private final int[] indexInPart;
  private int parts = 1;

  private ChangeSplitter(Changes changes, Footprint footprint, UpdateOptions options) {
    this.changes = changes;
    this.footprint = footprint;
    named = changes.records().size();
    indexInPart = new int[named];
    int[] groupSizes = footprint.groupSizes();
    partOf = connect(groupSizes.length, options.fromNothing());
    int[] sizes = new int[partOf.length];
    for (int node = 0; node < partOf.length; node++) {
      sizes[partOf[node]] += node < named ? 1 : groupSizes[node - named];
    }
    // A root is the least of its set, so it has its part before the others ask for it.
    for (int node = 0, filled = 0; node < partOf.length; node++) {
      if (filled > 0 && sizes[node] > 0 && filled + sizes[node] > options.segmentRecords()) {
        parts++;
        filled = 0;
      }
      filled += sizes[node];
      partOf[node] = partOf[node] == node ? parts - 1 : partOf[partOf[node]];
    }
  }

  static boolean fits(Changes changes, Footprint footprint, UpdateOptions options) {
    return changes.records().size() + Arrays.stream(footprint.groupSizes()).asLongStream().sum()
        <= options.segmentRecords();
  }

  static List<Changes> split(Changes changes, Footprint footprint, UpdateOptions options) {
    return new ChangeSplitter(changes, footprint, options).split();
  }

  private int[] connect(int groups, boolean fromNothing) {
    DisjointSets sets = new DisjointSets(named + groups);
    changes.pairs().forEach(sets::parent, (a, b, _, _) -> sets.join(a, b));
    for (int record = 0; record < named && !fromNothing; record++) {
      if (footprint.known(record) != RecordTable.ABSENT) {
        sets.join(record, named + footprint.groupOfRecord(footprint.known(record)));
      }
    }
    for (Changes.Merge merge : changes.merges()) {
      int[] nodes = nodesOf(merge).toArray();
      Arrays.stream(nodes).forEach(node -> sets.join(nodes[0], node));
    }
    return sets.roots();
  }

  private IntStream nodesOf(Changes.Merge merge) {
    return IntStream.concat(
        Arrays.stream(merge.added().records()),
        merge.baseBlocks().stream().mapToInt(block -> named + footprint.groupOfBlock(block)));
  }

  private List<Changes> split() {
    List<List<OfficeRecords>> records = splitRecords();
    List<PairTable.Builder> pairs = each(PairTable.Builder::new);
    changes
        .pairs()
        .forEach(
            (a, b, overlap, union) ->
                pairs.get(partOf[a]).accept(indexInPart[a], indexInPart[b], overlap, union));
    List<IntArrayList> removed = each(IntArrayList::new);
    Arrays.stream(changes.removed())
        .forEach(it -> removed.get(partOf[named + footprint.groupOfRecord(it)]).add(it));
    List<List<Changes.Merge>> merges = each(ArrayList::new);
    for (Changes.Merge merge : changes.merges()) {
      int[] members = Arrays.stream(merge.added().records()).map(it -> indexInPart[it]).toArray();
      merges
          .get(partOf[nodesOf(merge).findFirst().orElseThrow()])
          .add(new Changes.Merge(merge.baseBlocks(), new Block(members, merge.added().sets())));
    }
    List<IntArrayList> births = each(IntArrayList::new);
    IntStream.range(0, named).forEach(it -> births.get(partOf[it]).add(changes.births()[it]));
    return IntStream.range(0, parts)
        .mapToObj(
            part ->
                new Changes(
                    removed.get(part).toArray(),
                    RecordTable.of(records.get(part)),
                    pairs.get(part).build(),
                    merges.get(part),
                    births.get(part).toArray()))
        .toList();
  }

  private List<List<OfficeRecords>> splitRecords() {
    RecordTable table = changes.records();
    List<List<OfficeRecords>> records = each(ArrayList::new);
    int[] counts = new int[parts];
    for (String office : table.offices()) {
      Map<Integer, OfficeRecords.Builder> builders = new HashMap<>();
      OfficeRecords source = table.part(office);
      for (int place = 0, record = table.start(office); place < source.size(); place++, record++) {
        builders
            .computeIfAbsent(partOf[record], _ -> new OfficeRecords.Builder(office))
            .add(source, place);
        indexInPart[record] = counts[partOf[record]]++;
      }
      builders.forEach((part, builder) -> records.get(part).add(builder.build()));
    }
    return records;
  }

  private <T> List<T> each(Supplier<T> make) {
    return Stream.generate(make).limit(parts).toList();
  }
}
