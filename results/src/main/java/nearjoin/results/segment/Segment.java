package nearjoin.results.segment;

import java.util.List;
import nearjoin.common.disk.FileFormat;
import nearjoin.results.blocks.BlockIndex;
import nearjoin.results.format.PackedNumbers;
import nearjoin.results.format.PagedFile;
import nearjoin.results.format.PagedReader;
import nearjoin.results.format.PagedWriter;

/**
 * Whole clusters in one {@link PagedFile}: {@link SegmentRecords}, {@link SegmentClusters}, {@link
 * SegmentPairs}, and each record's birth, block and number of partners. The blocks' tokens lie
 * apart, in {@link BlockFile}s, and the records' digests in a {@link DigestFile}.
 */
public final class Segment {
  private static final FileFormat FORMAT = new FileFormat("result segment", 1);

  private final PagedFile file;
  private final SegmentRecords records;
  private final SegmentClusters clusters;
  private final SegmentPairs pairs;
  private final PackedNumbers births;
  private final PackedNumbers partnerCounts;
  private final PackedNumbers blockOfRecord;
  private final PackedNumbers firstMembers;

  private Segment(PagedFile file) {
    this.file = file;
    PagedReader in = file.open(FORMAT);
    records = new SegmentRecords(in);
    clusters = new SegmentClusters(in);
    pairs = new SegmentPairs(in);
    births = in.numbers();
    partnerCounts = in.numbers();
    blockOfRecord = in.numbers();
    firstMembers = in.numbers();
  }

  public static Segment open(PagedFile file) {
    return file.memo().get(Segment.class, Segment.class, () -> new Segment(file));
  }

  /**
   * The directory ends with the threshold and the block files' digests, so that two segments with
   * one digest mean the same pairs.
   */
  public static byte[] encode(Graph graph, List<String> blockFiles) {
    PagedWriter out = new PagedWriter(FORMAT);
    out.inParallel(
        List.of(
            it -> SegmentRecords.write(graph.records(), it),
            it -> SegmentClusters.write(graph, it),
            it -> writeNumbers(graph, it)));
    out.directory().text(graph.threshold().toString()).list(blockFiles, out.directory()::text);
    return out.finish();
  }

  private static void writeNumbers(Graph graph, PagedWriter out) {
    BlockIndex blocks = new BlockIndex(graph.records(), graph.blocks());
    out.numbers(graph.births())
        .numbers(graph.partnerCounts())
        .numbers(graph.records().size(), blocks::blockOf)
        .numbers(graph.blocks().size(), block -> graph.block(block).records()[0]);
  }

  public PagedFile file() {
    return file;
  }

  public SegmentRecords records() {
    return records;
  }

  public SegmentClusters clusters() {
    return clusters;
  }

  public SegmentPairs pairs() {
    return pairs;
  }

  public int birth(int record) {
    return births.getInt(record);
  }

  public int partnerCount(int record) {
    return partnerCounts.getInt(record);
  }

  public int blockCount() {
    return firstMembers.size();
  }

  /** The block's number, or {@link Blocks#NONE}. */
  public int blockOf(int record) {
    return blockOfRecord.getInt(record);
  }

  /** One of a block's clusters. They all die with it. */
  public int clusterOfBlock(int block) {
    return clusters.of(firstMembers.getInt(block));
  }
}
