package nearjoin.results.update;

import static nearjoin.common.codec.ByteReader.malformed;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import nearjoin.results.Blocks;
import nearjoin.results.NumberColumn;
import nearjoin.results.OfficeRecords;
import nearjoin.results.RecordTable;
import nearjoin.results.blocks.Block;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Segments;

/**
 * The base's clusters that some changes touch. They come in <em>groups</em>: a cluster, with every
 * other that shares a block with it, since a block is rewritten whole.
 */
final class Footprint {
  private static final int FOUND_AT_ONCE = 1 << 14;

  private final Segments base;
  private final RecordTable records;

  /** For each office. Where the base has none of the records, this takes no room. */
  private final List<NumberColumn> known;

  private final int[] officeStarts;
  private final IntIntHashMap groupOfCluster = new IntIntHashMap();
  private final IntArrayList groupSizes = new IntArrayList();
  private final LongArrayList groupBytes = new LongArrayList();
  private final List<BitSet> clusters = new ArrayList<>();

  Footprint(Result base, Changes changes, boolean fromNothing) {
    this.base = base.segments();
    this.base.all().forEach(_ -> clusters.add(new BitSet()));
    records = changes.records();
    officeStarts = records.offices().stream().mapToInt(records::start).toArray();
    known = records.offices().parallelStream().map(it -> findAll(base, records.part(it))).toList();
    if (!fromNothing) {
      for (NumberColumn office : known) {
        office.stream()
            .filter(it -> it != RecordTable.ABSENT)
            .forEach(it -> groupOfRecord((int) it));
      }
      Arrays.stream(changes.removed()).forEach(this::groupOfRecord);
      changes.merges().forEach(merge -> merge.baseBlocks().forEach(this::groupOfBlock));
    }
  }

  /** The base's record with the office and sequence number of one that the changes name, if any. */
  int known(int named) {
    int office = records.officeNumber(named);
    return known.get(office).getInt(named - officeStarts[office]);
  }

  /** A set for each segment. */
  List<BitSet> clusters() {
    return clusters;
  }

  /** In records. */
  int[] groupSizes() {
    return groupSizes.toArray();
  }

  /** In bytes of heap. */
  long[] groupBytes() {
    return groupBytes.toArray();
  }

  /** The heap for rewriting the touched clusters. */
  long bytes() {
    return Arrays.stream(groupBytes()).sum();
  }

  /** The same, with what the changes add. A record that the base has counts once. */
  long bytesWith(Changes changes) {
    long named = 0;
    long added = 0;
    for (int record = 0; record < records.size(); record++) {
      long bytes = SegmentHeap.ofRecord(records.idLength(record));
      named += bytes;
      added += known(record) == RecordTable.ABSENT ? bytes : 0;
    }
    return Math.max(bytes() + added, named)
        + SegmentHeap.PAIR_BYTES * changes.pairs().size()
        + changes.merges().stream().mapToLong(it -> SegmentHeap.ofBlock(it.added())).sum();
  }

  int groupOfRecord(int record) {
    LiveSegment home = base.ofRecord(record);
    return groupOf(home, home.clusters().of(record - home.firstRecord()));
  }

  int groupOfBlock(int block) {
    LiveSegment home = base.ofBlock(block);
    return groupOf(home, home.segment().clusterOfBlock(block - home.firstBlock()));
  }

  private static NumberColumn findAll(Result base, OfficeRecords own) {
    NumberColumn.Builder found = new NumberColumn.Builder();
    for (int from = 0; from < own.size(); from += FOUND_AT_ONCE) {
      long[] sequences =
          IntStream.range(from, Math.min(own.size(), from + FOUND_AT_ONCE))
              .mapToLong(own::sequence)
              .toArray();
      Arrays.stream(base.records().findAll(own.office(), sequences)).forEach(found::add);
    }
    return found.build();
  }

  private int groupOf(LiveSegment home, int cluster) {
    if (!home.live().contains(cluster)) {
      throw malformed("a record that the base no longer names");
    } else if (!clusters.get(home.place()).get(cluster)) {
      gather(home, cluster);
    }
    return groupOfCluster.get(home.firstCluster() + cluster);
  }

  /** Adds the next group. */
  private void gather(LiveSegment home, int first) {
    IntArrayList found = new IntArrayList(1);
    IntConsumer add =
        cluster -> {
          if (groupOfCluster.putIfAbsent(home.firstCluster() + cluster, groupSizes.size())) {
            clusters.get(home.place()).set(cluster);
            found.add(cluster);
          }
        };
    add.accept(first);
    Set<Integer> blocks = new HashSet<>();
    int size = 0;
    long bytes = 0;
    for (int next = 0; next < found.size(); next++) {
      bytes += SegmentHeap.ofCluster(home, found.get(next));
      for (int member : home.clusters().members(found.get(next))) {
        size++;
        int number = home.segment().blockOf(member);
        if (number != Blocks.NONE && blocks.add(number)) {
          Block block = home.block(number).block();
          bytes += SegmentHeap.ofBlock(block);
          Arrays.stream(block.records()).map(home.clusters()::of).forEach(add);
        }
      }
    }
    groupSizes.add(size);
    groupBytes.add(bytes);
  }
}
