package nearjoin.results.segment;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import nearjoin.results.NumberColumn;
import nearjoin.results.PairSink;
import nearjoin.results.TokenDigest;
import nearjoin.results.blocks.CountedBlock;
import org.jspecify.annotations.Nullable;

/**
 * A segment as one result has it. The result numbers its records, clusters and blocks through all
 * segments, dead ones included. The methods here take the segment's own numbers.
 *
 * @param rule under which all its records are paired
 * @param manifest that rule's
 * @param place among the result's segments
 * @param live its clusters that have no tombstone
 * @param marks without those of records, if the manifest has no digests
 */
public record LiveSegment(
    String rule,
    Manifest manifest,
    Manifest.Item item,
    Segment segment,
    List<BlockFile> blockFiles,
    @Nullable DigestFile digests,
    RankedBits live,
    Marks marks,
    int place,
    int firstRecord,
    int firstCluster,
    int firstBlock) {

  /** Two rules may find the same pairs, and then share a file. */
  public List<String> identity() {
    return List.of(rule, item.segment());
  }

  public SegmentRecords records() {
    return segment.records();
  }

  public SegmentClusters clusters() {
    return segment.clusters();
  }

  /** Takes the result's number for a record. */
  public boolean has(int record) {
    return record >= firstRecord && record - firstRecord < records().size();
  }

  /** The size and birth of a record's cluster. Takes the result's number for the record. */
  public SegmentClusters.Range clusterRangeOf(int record) {
    return clusters().rangeOf(clusters().of(record - firstRecord));
  }

  /** Takes the result's number for a record. */
  public boolean isInFreshCluster(int record) {
    return marks.clusters().get(clusters().of(record - firstRecord));
  }

  public boolean isFresh(int record) {
    return manifest.hasDigests()
        ? marks.records().get(record)
        : manifest.isNew(segment.birth(record));
  }

  /** As it is stored, which it need not be for a block's member. */
  public int digest(int record) {
    return digests == null ? TokenDigest.UNKNOWN : digests.get(record);
  }

  public boolean isLive(int record) {
    return live.contains(clusters().of(record));
  }

  public int liveRecords() {
    return clusters().ranges().stream()
        .mapToInt(it -> it.size() * (live.countBelow(it.to()) - live.countBelow(it.from())))
        .sum();
  }

  /** The blocks of some live clusters, which must include all or none of each block's. */
  public IntStream blocksOf(IntPredicate clusters) {
    return IntStream.range(0, segment.blockCount())
        .filter(block -> clusters.test(segment.clusterOfBlock(block)));
  }

  public CountedBlock block(int number) {
    int file =
        NumberColumn.firstAtLeast(number, blockFiles.size(), at -> blockFiles.get(at).lastNumber());
    return blockFiles.get(file).block(number);
  }

  /** Reports the listed pairs of some clusters, with the result's numbers for their records. */
  public void forEachListed(BitSet clusters, PairSink sink) {
    for (int from = clusters.nextSetBit(0), to; from >= 0; from = clusters.nextSetBit(to)) {
      to = clusters.nextClearBit(from);
      segment.pairs().forEach(from, to, firstRecord, sink);
    }
  }

  /** Reports, ascending, the live records of a range that have the id. */
  void forEachWithId(byte[] storedId, long hash, int from, int to, IntConsumer sink) {
    if (from < to) {
      records()
          .forEachWithId(
              storedId,
              hash,
              from,
              to,
              record -> {
                if (isLive(record)) {
                  sink.accept(firstRecord + record);
                }
              });
    }
  }
}
