package nearjoin.results.update;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.results.DisjointSets;
import nearjoin.results.OfficeRecords;
import nearjoin.results.PairTable;
import nearjoin.results.RecordTable;
import nearjoin.results.ResultHeap;
import nearjoin.results.blocks.Block;
import nearjoin.results.segment.Buckets;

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
    partOf = connect(footprint.groupSizes().length, options.fromNothing());
    long[] sizes = options.weighsHeap() ? weighed() : counted();
    long filled = 0;
    // A root is the least of its set, so it has its part before the others ask for it.
    for (int node = 0; node < partOf.length; node++) {
      if (filled > 0 && sizes[node] > 0 && filled + sizes[node] > options.segmentBytes()) {
        parts++;
        filled = 0;
      }
      filled += sizes[node];
      partOf[node] = partOf[node] == node ? parts - 1 : partOf[partOf[node]];
    }
  }

  static boolean fits(Changes changes, Footprint footprint, UpdateOptions options) {
    if (options.weighsHeap()) {
      return footprint.bytesWith(changes) <= options.segmentBytes();
    }
    return changes.records().size() + Arrays.stream(footprint.groupSizes()).asLongStream().sum()
        <= options.segmentRecords();
  }

  /** Each part is cut when it is read, so that the leader never holds all records twice. */
  static Iterator<Changes> split(Changes changes, Footprint footprint, UpdateOptions options) {
    return new ChangeSplitter(changes, footprint, options).split().iterator();
  }

  /** For each root, the heap that its set takes. */
  private long[] weighed() {
    long[] bytes = new long[partOf.length];
    long[] groups = footprint.groupBytes();
    for (int node = 0; node < partOf.length; node++) {
      bytes[partOf[node]] +=
          node < named
              ? SegmentHeap.ofRecord(changes.records().storedId(node).length)
              : groups[node - named];
    }
    changes.pairs().forEach((a, _, _, _) -> bytes[partOf[a]] += SegmentHeap.PAIR_BYTES);
    for (Changes.Merge merge : changes.merges()) {
      bytes[partOf[nodesOf(merge).findFirst().orElseThrow()]] += SegmentHeap.ofBlock(merge.added());
    }
    return bytes;
  }

  /** The same if all records are usual ones. Every release cuts a {@link WholeResultFile} so. */
  private long[] counted() {
    long[] bytes = new long[partOf.length];
    int[] groups = footprint.groupSizes();
    for (int node = 0; node < partOf.length; node++) {
      bytes[partOf[node]] += ResultHeap.RECORD_BYTES * (node < named ? 1 : groups[node - named]);
    }
    return bytes;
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

  private Stream<Changes> split() {
    Buckets records = Buckets.of(named, parts, record -> partOf[record]);
    for (int at = 0; at < named; at++) {
      int record = records.items()[at];
      indexInPart[record] = at - records.starts()[partOf[record]];
    }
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
    return IntStream.range(0, parts)
        .mapToObj(
            part -> {
              int[] own =
                  Arrays.copyOfRange(
                      records.items(), records.starts()[part], records.starts()[part + 1]);
              return new Changes(
                  removed.get(part).toArray(),
                  tableOf(own),
                  pairs.get(part).build(),
                  merges.get(part),
                  Arrays.stream(own).map(record -> changes.births()[record]).toArray());
            });
  }

  private RecordTable tableOf(int[] ascending) {
    RecordTable all = changes.records();
    List<OfficeRecords> offices = new ArrayList<>();
    for (int at = 0; at < ascending.length; ) {
      String office = all.office(ascending[at]);
      OfficeRecords source = all.part(office);
      OfficeRecords.Builder own = new OfficeRecords.Builder(office);
      for (int start = all.start(office);
          at < ascending.length && ascending[at] - start < source.size();
          at++) {
        own.add(source, ascending[at] - start);
      }
      offices.add(own.build());
    }
    return RecordTable.of(offices);
  }

  private <T> List<T> each(Supplier<T> make) {
    return Stream.generate(make).limit(parts).toList();
  }
}
