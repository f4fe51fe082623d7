package nearjoin.results.update;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.results.ResultHeap.RECORD_BYTES;
import static nearjoin.results.ResultHeap.USUAL_TEXT_BYTES;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.results.ResultHeap;
import nearjoin.results.StoredIds;
import nearjoin.results.blocks.Block;
import nearjoin.results.segment.BlockFile;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Segments;

/** The bytes of heap that records, listed pairs and blocks take while their segment is built. */
final class SegmentHeap {
  static final long PAIR_BYTES = 40;

  /**
   * An id or word is held as it was read, as it is encoded, and in its file, which grow by copying.
   */
  private static final long COPIES_OF_TEXT = 5;

  /** A short word takes so many times as much as a string as it does in a file. */
  private static final long BYTES_FOR_A_STORED_BYTE = 14;

  /** A record's size includes so many differences from its block's pivot. */
  private static final long USUAL_DIFFERENCES = 16;

  private static final long DIFFERENCE_BYTES = 16;

  private SegmentHeap() {}

  static long ofRecord(int idBytes) {
    return ofRecords(1, idBytes);
  }

  /** Without the blocks of its members. */
  static long ofCluster(LiveSegment home, int cluster) {
    int[] members = home.clusters().members(cluster);
    long idBytes = Arrays.stream(members).mapToLong(home.records().storedIds()::length).sum();
    return ofRecords(members.length, idBytes) + PAIR_BYTES * home.segment().pairs().count(cluster);
  }

  /** Beyond what its members are counted with. */
  static long ofBlock(Block block) {
    long text =
        Stream.concat(block.sets().pivot().stream(), block.sets().extras().stream())
            .mapToLong(it -> ResultHeap.STRING_BYTES + COPIES_OF_TEXT * it.getBytes(UTF_8).length)
            .sum();
    return Math.max(0, text - USUAL_TEXT_BYTES * block.size())
        + DIFFERENCE_BYTES
            * Math.max(0, block.sets().differenceCount() - USUAL_DIFFERENCES * block.size());
  }

  /** Takes a set for each segment. */
  static long ofClusters(Segments segments, List<BitSet> clusters) {
    long bytes = 0;
    for (LiveSegment home : segments.all()) {
      BitSet own = clusters.get(home.place());
      bytes += own.stream().mapToLong(it -> ofCluster(home, it)).sum();
      bytes += home.blocksOf(own::get).mapToLong(it -> ofBlock(home.block(it).block())).sum();
    }
    return bytes;
  }

  /**
   * A guess for so many of a segment's records, which reads none of them. Every voter chooses its
   * rewrites by this, so it is part of the format of updates, with the sizes that it uses.
   */
  static long ofShare(LiveSegment home, int records) {
    int all = home.records().size();
    long idBytes = home.records().storedIds().totalLength() * records / all;
    long pairs = (long) home.segment().pairs().count() * records / all;
    long text = home.blockFiles().stream().mapToLong(BlockFile::blockBytes).sum();
    return ofRecords(records, idBytes)
        + PAIR_BYTES * pairs
        + Math.max(0, BYTES_FOR_A_STORED_BYTE * text - USUAL_TEXT_BYTES * records);
  }

  private static long ofRecords(long records, long idBytes) {
    return RECORD_BYTES * records
        + COPIES_OF_TEXT * Math.max(0, idBytes - StoredIds.UUID_CHARACTERS * records);
  }
}
