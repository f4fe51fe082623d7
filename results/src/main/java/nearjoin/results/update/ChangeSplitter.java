package nearjoin.results.update;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.results.DisjointSets;
import nearjoin.results.NumberColumn;
import nearjoin.results.RecordTable;
import nearjoin.results.ResultHeap;

/** Cuts changes into parts that share no cluster, so that each can be built by itself. */
final class ChangeSplitter {
  /**
   * A part that is cut only when it is needed, so that the leader never has all ids on its heap.
   *
   * @param heapBytes for building its segment
   */
  record Cut(long heapBytes, int records, Supplier<Changes> changes) {}

  private final Changes changes;
  private final Footprint footprint;
  private final int named;

  /** For each named record, and then for each of the footprint's groups. */
  private final int[] partOf;

  private final LongArrayList partBytes = new LongArrayList();

  private ChangeSplitter(Changes changes, Footprint footprint, UpdateOptions options) {
    this.changes = changes;
    this.footprint = footprint;
    named = changes.records().size();

    partOf = connect(footprint.groupSizes().length, options.fromNothing());
    int[] sizes = options.weighsHeap() ? weighed() : counted();
    long filled = 0;
    // A root is the least of its set, so it has its part before the others ask for it.
    for (int node = 0; node < partOf.length; node++) {
      if (filled > 0 && sizes[node] > 0 && filled + sizes[node] > options.segmentBytes()) {
        partBytes.add(filled);
        filled = 0;
      }
      filled += sizes[node];
      partOf[node] = partOf[node] == node ? partBytes.size() : partOf[partOf[node]];
    }
    partBytes.add(filled);
  }

  static List<Cut> split(Changes changes, Footprint footprint, UpdateOptions options) {
    int named = changes.records().size();
    long bytes = ResultHeap.RECORD_BYTES * named;
    if (!options.weighsHeap()) {
      bytes += ResultHeap.RECORD_BYTES * Arrays.stream(footprint.groupSizes()).asLongStream().sum();
    } else if (bytes <= options.segmentBytes()) {
      bytes = footprint.bytesWith(changes);
    }
    if (bytes > options.segmentBytes()) {
      return new ChangeSplitter(changes, footprint, options).split();
    }
    NumberColumn all = NumberColumn.of(LongStream.range(0, named));
    return List.of(
        new Cut(
            bytes,
            named,
            () ->
                changes.part(
                    changes.removed(),
                    all,
                    IntStream.range(0, changes.pairs().size()),
                    changes.merges())));
  }

  /** For each root, the heap that its set takes. */
  private int[] weighed() {
    int[] bytes = new int[partOf.length];
    long[] groups = footprint.groupBytes();
    Arrays.parallelSetAll(
        bytes,
        node ->
            capped(
                node < named
                    ? SegmentHeap.ofRecord(changes.records().idLength(node))
                    : groups[node - named]));
    for (int pair = 0; pair < changes.pairs().size(); pair++) {
      int first = changes.pairs().first(pair);
      bytes[first] = capped(bytes[first] + SegmentHeap.PAIR_BYTES);
    }
    for (Changes.Merge merge : changes.merges()) {
      int node = nodesOf(merge).findFirst().orElseThrow();
      bytes[node] = capped(bytes[node] + SegmentHeap.ofBlock(merge.added()));
    }
    return movedToRoots(bytes);
  }

  /** The same if all records are usual ones. Every release cuts a result of one file so. */
  private int[] counted() {
    int[] bytes = new int[partOf.length];
    int[] groups = footprint.groupSizes();
    Arrays.setAll(
        bytes, node -> capped(ResultHeap.RECORD_BYTES * (node < named ? 1 : groups[node - named])));
    return movedToRoots(bytes);
  }

  private int[] movedToRoots(int[] bytes) {
    for (int node = 0; node < bytes.length; node++) {
      if (partOf[node] != node) {
        bytes[partOf[node]] = capped((long) bytes[partOf[node]] + bytes[node]);
        bytes[node] = 0;
      }
    }
    return bytes;
  }

  /** A set that reaches the cap is far beyond a segment's size, and has a part to itself. */
  private static int capped(long bytes) {
    return (int) Math.min(bytes, Integer.MAX_VALUE);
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

  private List<Cut> split() {
    List<NumberColumn.Builder> records = each(NumberColumn.Builder::new);
    ForkJoinTask<?> dealing =
        ForkJoinTask.adapt(
                () -> IntStream.range(0, named).forEach(it -> records.get(partOf[it]).add(it)))
            .fork();
    List<NumberColumn.Builder> pairs = each(NumberColumn.Builder::new);
    IntStream.range(0, changes.pairs().size())
        .forEach(it -> pairs.get(partOf[changes.pairs().first(it)]).add(it));
    List<IntArrayList> removed = each(IntArrayList::new);
    Arrays.stream(changes.removed())
        .forEach(it -> removed.get(partOf[named + footprint.groupOfRecord(it)]).add(it));
    List<List<Changes.Merge>> merges = each(ArrayList::new);
    changes
        .merges()
        .forEach(it -> merges.get(partOf[nodesOf(it).findFirst().orElseThrow()]).add(it));

    var _ = dealing.join();
    // The cuts must not keep this object and its arrays alive.
    Changes whole = changes;
    List<Cut> cuts = new ArrayList<>();
    for (int part = 0; part < partBytes.size(); part++) {
      int[] ownRemoved = removed.get(part).toArray();
      NumberColumn ownRecords = records.get(part).build();
      NumberColumn ownPairs = pairs.get(part).build();
      List<Changes.Merge> ownMerges = merges.get(part);
      long bytes = partBytes.get(part);
      if (bytes >= Integer.MAX_VALUE) {
        long ofRecords =
            ownRecords.stream()
                .map(it -> SegmentHeap.ofRecord(whole.records().idLength((int) it)))
                .sum();
        bytes =
            Math.max(
                bytes,
                Math.max(footprint.bytes(), ofRecords + SegmentHeap.PAIR_BYTES * ownPairs.size()));
      }
      cuts.add(
          new Cut(
              bytes,
              ownRecords.size(),
              () ->
                  whole.part(
                      ownRemoved,
                      ownRecords,
                      ownPairs.stream().mapToInt(Math::toIntExact),
                      ownMerges)));
    }
    return cuts;
  }

  private <T> List<T> each(Supplier<T> make) {
    return Stream.generate(make).limit(partBytes.size()).toList();
  }
}
