package nearjoin.results.query;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import nearjoin.common.codec.ByteReader;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.Blocks;
import nearjoin.results.PairSink;
import nearjoin.results.PairTable;
import nearjoin.results.RecordTable;
import nearjoin.results.Score;
import nearjoin.results.blocks.Block;
import nearjoin.results.blocks.BlockCounts;
import nearjoin.results.blocks.BlockExpander;
import nearjoin.results.blocks.BlockIndex;
import nearjoin.results.blocks.CountedBlock;
import nearjoin.results.format.Columns;
import nearjoin.results.format.Columns.Name;
import nearjoin.results.format.PairColumns;
import nearjoin.results.format.RecordColumns;
import org.jspecify.annotations.Nullable;

/** The pairs of one run. It never changes, and any number of threads may read it. */
public final class Result {
  /** The base of a first run. */
  public static final Result EMPTY =
      new Result(
          Threshold.DEFAULT,
          RecordTable.of(List.of()),
          new BitSet(),
          PairTable.EMPTY,
          List.of(),
          null);

  private final Threshold threshold;
  private final RecordTable records;
  private final BitSet fresh;
  private final PairTable listed;
  private final List<CountedBlock> blocks;
  private final BlockIndex blockIndex;
  private final Lazy<String> digest;
  private final Lazy<ResultSummary> summary = new Lazy<>(() -> ResultSummary.of(this));
  private final Lazy<Clusters> clusters = new Lazy<>(() -> new Clusters(this));

  /**
   * The digest needs the packed form just before the file does, so it stays while there is room.
   */
  private volatile SoftReference<byte[]> packed = new SoftReference<>(null);

  /** A record's partner in one pair. */
  public record Partner(int record, Score score) {}

  public Result(
      Threshold threshold,
      RecordTable records,
      BitSet fresh,
      PairTable listed,
      List<CountedBlock> blocks,
      @Nullable String knownDigest) {
    this.threshold = threshold;
    this.records = records;
    this.fresh = fresh;
    this.listed = listed;
    this.blocks = blocks;
    blockIndex = new BlockIndex(records, blocks);
    digest = new Lazy<>(() -> knownDigest != null ? knownDigest : Columns.digest(packed()));
  }

  public Threshold threshold() {
    return threshold;
  }

  public RecordTable records() {
    return records;
  }

  /** Whether the base run's result did not name this version of the record. */
  public boolean isFresh(int record) {
    return fresh.get(record);
  }

  /** SHA-256 of the content, in hexadecimal. */
  public String digest() {
    return digest.get();
  }

  public ResultSummary summary() {
    return summary.get();
  }

  public Clusters clusters() {
    return clusters.get();
  }

  public Blocks blocks() {
    return new Blocks() {
      @Override
      public int blockOf(String office, long sequence) {
        int record = records.find(office, sequence);
        return record == RecordTable.ABSENT ? NONE : blockIndex.blockOf(record);
      }

      @Override
      public List<String> pivot(int block) {
        return block(block).sets().pivot();
      }
    };
  }

  /** Reports every pair once, in memory that follows the largest block's members. */
  public void forEachPair(PairSink sink) {
    forEachPairAmong(_ -> true, sink);
  }

  /** Reports the pairs whose first record is wanted, without expanding the others. */
  public void forEachPairAmong(IntPredicate wanted, PairSink sink) {
    listed.forEach(
        (a, b, overlap, union) -> {
          if (wanted.test(a)) {
            sink.accept(a, b, overlap, union);
          }
        });
    for (CountedBlock counted : blocks) {
      if (Arrays.stream(counted.block().records()).anyMatch(wanted)) {
        expand(counted.block(), wanted, sink);
      }
    }
  }

  /** The score of two records, if they are a pair. */
  public Optional<Score> score(int a, int b) {
    if (!blockIndex.holdsTogether(a, b)) {
      return listed.score(a, b);
    }
    Block block = block(blockOf(a));
    return scoreInBlock(block, block.memberOf(a), block.memberOf(b));
  }

  /** A record's partners, the most similar first. */
  public List<Partner> partners(int record) {
    List<Partner> partners = new ArrayList<>();
    listed.forEach(
        (a, b, overlap, union) -> {
          if (a == record || b == record) {
            partners.add(new Partner(a == record ? b : a, new Score(overlap, union)));
          }
        });
    if (blockOf(record) != Blocks.NONE) {
      Block block = block(blockOf(record));
      int member = block.memberOf(record);
      for (int other = 0; other < block.size(); other++) {
        int partner = block.records()[other];
        scoreInBlock(block, member, other).ifPresent(it -> partners.add(new Partner(partner, it)));
      }
    }
    partners.sort(Comparator.comparing(Partner::score).reversed());
    return partners;
  }

  public PairTable listed() {
    return listed;
  }

  public List<CountedBlock> countedBlocks() {
    return blocks;
  }

  Block block(int number) {
    return blocks.get(number).block();
  }

  public int blockOf(int record) {
    return blockIndex.blockOf(record);
  }

  byte[] packed() {
    byte[] bytes = packed.get();
    if (bytes == null) {
      bytes = columns().pack();
      packed = new SoftReference<>(bytes);
    }
    return bytes;
  }

  private Columns.Writer columns() {
    Columns.Writer out = new Columns.Writer();
    out.column(Name.STRUCTURE).text(threshold.toString());
    RecordColumns.write(records, out);
    out.column(Name.RECORD_SETS).bytes(fresh.toByteArray());
    PairColumns.write(listed, out);
    out.column(Name.STRUCTURE).number(blocks.size());
    for (CountedBlock counted : blocks) {
      counted.block().write(out, List.of());
      counted.counts().write(out);
    }
    return out;
  }

  static Result read(byte[] packed) {
    Columns.Reader in = new Columns.Reader(packed);
    ByteReader structure = in.column(Name.STRUCTURE);
    Threshold threshold = Threshold.parse(structure.text());
    RecordTable records = RecordColumns.read(in);
    return new Result(
        threshold,
        records,
        BitSet.valueOf(in.column(Name.RECORD_SETS).bytes()),
        PairColumns.read(in, records, threshold),
        structure.list(
            () -> new CountedBlock(Block.read(in, records, List.of()), BlockCounts.read(in))),
        Columns.digest(packed));
  }

  private void expand(Block block, IntPredicate wanted, PairSink sink) {
    BlockExpander expander = new BlockExpander(block, records, threshold);
    int[] members = block.records();
    for (int member = 0; member < members.length; member++) {
      int a = members[member];
      if (wanted.test(a)) {
        expander.forEachPartner(
            member,
            member + 1,
            (partner, overlap, union) -> sink.accept(a, members[partner], overlap, union));
      }
    }
  }

  private Optional<Score> scoreInBlock(Block block, int x, int y) {
    if (records.officeNumber(block.records()[x]) == records.officeNumber(block.records()[y])) {
      return Optional.empty();
    }
    return Optional.of(block.sets().score(x, y))
        .filter(score -> threshold.isMetBy(score.overlap(), score.union()));
  }
}
