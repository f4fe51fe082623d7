package nearjoin.results.query;

import com.carrotsearch.hppc.IntHashSet;
import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import nearjoin.common.codec.Hashes;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.Blocks;
import nearjoin.results.PairSink;
import nearjoin.results.RecordTable;
import nearjoin.results.Score;
import nearjoin.results.format.PagedFile;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Manifest;
import nearjoin.results.segment.Manifests;
import nearjoin.results.segment.Segments;

/**
 * The pairs of one run. It never changes, and any number of threads may read it.
 *
 * <p>With rules, it is one result for each rule, side by side. A record has a number under each
 * rule that pairs it, so every pair, cluster and block is of one rule.
 */
public final class Result {
  /** The base of a first run. */
  public static final Result EMPTY =
      new Result(
          Manifest.EMPTY,
          digest -> {
            throw new NoSuchElementException(digest);
          });

  private final Segments segments;
  private final String digest;
  private final ResultRecords records;
  private final Clusters clusters;
  private final Lazy<ResultSummary> summary = new Lazy<>(() -> ResultSummary.of(this));

  private final Map<String, Result> byRule = new ConcurrentHashMap<>();

  /** A record's partner in one pair. */
  public record Partner(int record, Score score) {}

  public Result(Manifest manifest, Function<String, PagedFile> files) {
    this(Manifests.of(manifest), files);
  }

  public Result(Manifests manifests, Function<String, PagedFile> files) {
    segments = new Segments(manifests, files);
    digest = Hashes.sha256Hex(manifests.encode());
    records = new ResultRecords(segments);
    clusters = new Clusters(segments);
  }

  /** The opposite of {@link #ofRule}. */
  public static Result of(SequencedMap<String, Result> byRule) {
    SequencedMap<String, Manifest> manifests = new LinkedHashMap<>();
    Map<String, PagedFile> files = new HashMap<>();
    byRule.forEach(
        (rule, part) -> {
          manifests.put(rule, part.segments.manifest());
          files.putAll(part.segments.files());
        });
    return Optional.ofNullable(byRule.get(Rule.NONE))
        .orElseGet(
            () ->
                new Result(new Manifests(manifests), it -> Objects.requireNonNull(files.get(it))));
  }

  public boolean hasRules() {
    return segments.manifests().hasRules();
  }

  /** Their names in order, or {@link Rule#NONE} alone. */
  public List<String> rules() {
    return List.copyOf(segments.manifests().byRule().keySet());
  }

  /** One rule's pairs as a result without rules, with its own numbers. Empty for another name. */
  public Result ofRule(String rule) {
    Manifest manifest = segments.manifests().byRule().get(rule);
    if (manifest == null) {
      return EMPTY;
    }
    return hasRules()
        ? byRule.computeIfAbsent(rule, _ -> new Result(manifest, segments::file))
        : this;
  }

  public Segments segments() {
    return segments;
  }

  /** Only for a result without rules. */
  public Threshold threshold() {
    return segments.manifest().threshold();
  }

  public ResultRecords records() {
    return records;
  }

  /** Whether the night before had no result that named this record with these tokens. */
  public boolean isFresh(int record) {
    LiveSegment home = segments.ofRecord(record);
    return home.isFresh(record - home.firstRecord());
  }

  /**
   * Without digests, the generation that first named a record, or 0 if that is too long ago to
   * matter.
   */
  public int birth(int record) {
    LiveSegment home = segments.ofRecord(record);
    return home.segment().birth(record - home.firstRecord());
  }

  /** SHA-256 of the manifest, in hexadecimal. */
  public String digest() {
    return digest;
  }

  public ResultSummary summary() {
    return summary.get();
  }

  public Clusters clusters() {
    return clusters;
  }

  public Blocks blocks() {
    return new Blocks() {
      @Override
      public int blockOf(String office, long sequence) {
        int record = records.find(office, sequence);
        return record == RecordTable.ABSENT ? NONE : Result.this.blockOf(record);
      }

      @Override
      public List<String> pivot(int block) {
        return new StoredPivot(() -> block(block).sets().pivot());
      }
    };
  }

  /** The number of a record's block, or {@link Blocks#NONE}. */
  public int blockOf(int record) {
    LiveSegment home = segments.ofRecord(record);
    int block = home.segment().blockOf(record - home.firstRecord());
    return block == Blocks.NONE ? block : home.firstBlock() + block;
  }

  /** Reports every pair once, in memory that follows the largest block's members. */
  public void forEachPair(PairSink sink) {
    for (LiveSegment segment : segments.all()) {
      segment.forEachListed(segment.live().toBitSet(), sink);
      segment
          .blocksOf(segment.live()::contains)
          .forEach(it -> block(segment.firstBlock() + it).forEachPair(_ -> true, sink));
    }
  }

  public void forEachPairOfCluster(long number, PairSink sink) {
    int[] members = clusters.get(number).records();
    forEachListedAround(members[0], sink);
    Arrays.stream(members)
        .map(this::blockOf)
        .filter(block -> block != Blocks.NONE)
        .distinct()
        .forEach(it -> block(it).forEachPair(at -> Arrays.binarySearch(members, at) >= 0, sink));
  }

  /** The score of two records, if they are a pair. */
  public Optional<Score> score(int a, int b) {
    int block = blockOf(a);
    return block != Blocks.NONE && block == blockOf(b)
        ? block(block).score(a, b)
        : listedScore(a, b);
  }

  /** A record's partners, the most similar first. */
  public List<Partner> partners(int record) {
    List<Partner> partners = listedPartners(record);
    if (blockOf(record) != Blocks.NONE) {
      block(blockOf(record)).addPartners(record, partners);
    }
    partners.sort(Comparator.comparing(Partner::score).reversed());
    return partners;
  }

  /**
   * Reports each pair of some records, with that record first. It goes through a cluster once,
   * however many of them are in it, and through a block partner by partner.
   */
  public void forEachPartner(IntHashSet wanted, PairSink sink) {
    LongHashSet clustersDone = new LongHashSet();
    Map<Integer, List<Integer>> byBlock = new TreeMap<>();
    for (int record : Arrays.stream(wanted.toArray()).sorted().toArray()) {
      LiveSegment home = segments.ofRecord(record);
      if (clustersDone.add(
          (long) home.firstCluster() + home.clusters().of(record - home.firstRecord()))) {
        forEachListedAround(
            record,
            (a, b, overlap, union) -> {
              if (wanted.contains(a)) {
                sink.accept(a, b, overlap, union);
              }
              if (wanted.contains(b)) {
                sink.accept(b, a, overlap, union);
              }
            });
      }
      if (blockOf(record) != Blocks.NONE) {
        byBlock.computeIfAbsent(blockOf(record), _ -> new ArrayList<>()).add(record);
      }
    }
    byBlock.forEach((number, members) -> block(number).forEachPartner(members, sink));
  }

  /** Those outside its block, in no order. */
  public List<Partner> listedPartners(int record) {
    List<Partner> partners = new ArrayList<>();
    forEachListedAround(
        record,
        (a, b, overlap, union) -> {
          if (a == record || b == record) {
            partners.add(new Partner(a == record ? b : a, new Score(overlap, union)));
          }
        });
    return partners;
  }

  Optional<Score> listedScore(int a, int b) {
    LiveSegment home = segments.ofRecord(a);
    int first = Math.min(a, b) - home.firstRecord();
    int second = Math.max(a, b) - home.firstRecord();
    return home.place() == segments.ofRecord(b).place()
        ? home.segment().pairs().score(home.clusters().of(first), first, second)
        : Optional.empty();
  }

  ResultBlock block(int number) {
    LiveSegment home = segments.ofBlock(number);
    return new ResultBlock(
        home, home.block(number - home.firstBlock()).block(), home.manifest().threshold());
  }

  /** The listed pairs of the record's cluster. */
  public void forEachListedAround(int record, PairSink sink) {
    LiveSegment home = segments.ofRecord(record);
    int cluster = home.clusters().of(record - home.firstRecord());
    home.segment().pairs().forEach(cluster, cluster + 1, home.firstRecord(), sink);
  }
}
