package nearjoin.results.update;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import nearjoin.common.codec.Hashes;
import nearjoin.results.RecordTable;
import nearjoin.results.ResultHeap;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import nearjoin.results.segment.BlockFile;
import nearjoin.results.segment.DigestFile;
import nearjoin.results.segment.Graph;
import nearjoin.results.segment.GraphLoader;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Manifest;
import nearjoin.results.segment.Marks;
import nearjoin.results.segment.Segment;
import nearjoin.results.segment.Segments;
import nearjoin.results.segment.Tombstones;
import nearjoin.results.segment.Totals;
import org.jspecify.annotations.Nullable;

/** Writes the files by which a result differs from its base, and then its manifest. */
final class ManifestEditor {
  /** The files of a new segment. */
  @SuppressWarnings("ArrayRecordComponent")
  record Encoded(List<byte[]> blockFiles, byte[] segment, byte @Nullable [] digests) {}

  private final Segments base;
  private final UpdateOptions options;
  private final Totals totals;
  private final ResultFileSet files;
  private final int generation;
  private final List<Manifest.Item> added = new ArrayList<>();
  private final Tombstones dying = new Tombstones();
  private int nextSerial;

  ManifestEditor(
      Segments base, UpdateOptions options, Totals totals, Function<byte[], PagedFile> sink) {
    this.base = base;
    this.options = options;
    this.totals = totals;
    files = new ResultFileSet(base, sink);
    generation = base.manifest().generation() + (options.amends() ? 0 : 1);
    nextSerial = base.manifest().nextSerial();
  }

  /** Takes a set of clusters for each of the base's segments. */
  void remove(List<BitSet> clusters) {
    base.all().forEach(it -> dying.of(it.item().serial()).or(clusters.get(it.place())));
  }

  /** Empty for a graph without records. Any thread may call it. */
  Optional<Encoded> encode(Graph graph) {
    RecordTable records = graph.records();
    if (records.size() == 0) {
      return Optional.empty();
    }
    for (int[] births : List.of(graph.births(), graph.clusterBirths())) {
      Arrays.setAll(births, at -> stored(births[at]));
    }
    List<byte[]> blockFiles = BlockFile.encode(graph.blocks());
    return Optional.of(
        new Encoded(
            blockFiles,
            Segment.encode(graph, blockFiles.stream().map(Hashes::sha256Hex).toList()),
            options.hasDigests() ? DigestFile.encode(records.size(), records::digest) : null));
  }

  void add(Encoded encoded) {
    List<String> blockFiles = encoded.blockFiles().stream().map(files::add).toList();
    String segment = files.add(encoded.segment());
    String digests = encoded.digests() == null ? null : files.add(encoded.digests());
    added.add(new Manifest.Item(nextSerial++, segment, blockFiles, digests));
  }

  Result finish(Function<Result, List<Marks>> marker) {
    if (options.compacts() && !options.fromNothing()) {
      compact();
    }
    List<Manifest.Item> items = new ArrayList<>();
    for (LiveSegment segment : options.fromNothing() ? List.<LiveSegment>of() : base.all()) {
      BitSet left = surviving(segment);
      if (!left.isEmpty()) {
        Manifest.Item item = segment.item();
        String digests = options.hasDigests() ? item.digests() : null;
        items.add(
            new Manifest.Item(item.serial(), item.segment(), blockFiles(segment, left), digests));
      }
    }
    List<String> tombstones =
        tombstones(items.stream().map(Manifest.Item::serial).collect(Collectors.toSet()));
    items.addAll(added);
    Manifest manifest =
        new Manifest(
            options.threshold(),
            generation,
            options.newSince(),
            nextSerial,
            totals,
            items,
            tombstones,
            null);
    if (!options.hasDigests()) {
      return files.open(manifest);
    }
    Result unmarked = files.open(manifest);
    return files.open(manifest.withMarks(files.add(Marks.encode(marker.apply(unmarked)))));
  }

  /**
   * Births that can no longer make a record new are all alike, and so take no room. With digests
   * none can. They then name the generation, so that the segments of two nights never share a name.
   */
  private int stored(int birth) {
    if (options.hasDigests()) {
      return generation;
    }
    return birth > options.newSince() ? birth : 0;
  }

  private void compact() {
    var policy = new CompactionPolicy(base, it -> dying.of(it.item().serial()), options);
    for (Set<Integer> places : policy.choose(added.size())) {
      List<BitSet> clusters =
          base.all().stream()
              .map(it -> places.contains(it.place()) ? surviving(it) : new BitSet())
              .toList();
      // The leader chose by its own heap.
      ResultHeap.OF_THIS_NODE.require(
          SegmentHeap.ofClusters(base, clusters), "The clusters that the run compacts");
      encode(new GraphLoader(base, clusters).graph()).ifPresent(this::add);
      remove(clusters);
    }
  }

  private BitSet surviving(LiveSegment segment) {
    BitSet left = segment.live().toBitSet();
    left.andNot(dying.of(segment.item().serial()));
    return left;
  }

  private List<String> blockFiles(LiveSegment segment, BitSet clusters) {
    List<String> digests = new ArrayList<>();
    for (BlockFile file : segment.blockFiles()) {
      int[] alive =
          file.numbers().filter(it -> clusters.get(segment.segment().clusterOfBlock(it))).toArray();
      if (alive.length > 0) {
        digests.add(
            alive.length == file.numbers().count()
                ? file.digest()
                : files.add(file.keeping(alive)));
      }
    }
    return digests;
  }

  /** A file takes in the one before it unless that is over twice as large, so there are few. */
  private List<String> tombstones(Set<Integer> serials) {
    List<String> digests = new ArrayList<>(base.manifest().tombstones());
    digests.removeIf(it -> Tombstones.count(base.file(it), serials) == 0);
    dying.retain(serials);
    while (options.compacts()
        && !digests.isEmpty()
        && Tombstones.count(base.file(digests.getLast()), serials) <= 2 * dying.count()) {
      dying.addAll(base.file(digests.removeLast()));
      dying.retain(serials);
    }
    if (dying.count() > 0) {
      digests.add(files.add(dying.encode()));
    }
    return digests;
  }
}
