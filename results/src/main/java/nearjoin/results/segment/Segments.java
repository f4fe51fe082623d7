package nearjoin.results.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import nearjoin.results.NumberColumn;
import nearjoin.results.format.PagedFile;

/** The open files of one result. */
public final class Segments {
  private final Manifests manifests;
  private final Map<String, PagedFile> files = new HashMap<>();
  private final List<LiveSegment> all = new ArrayList<>();
  private final int[] recordStarts;

  public Segments(Manifests manifests, Function<String, PagedFile> opener) {
    this.manifests = manifests;
    manifests.files().forEach(digest -> files.put(digest, opener.apply(digest)));
    manifests.byRule().forEach(this::add);
    recordStarts =
        IntStream.concat(
                all.stream().mapToInt(LiveSegment::firstRecord), IntStream.of(recordLimit()))
            .toArray();
  }

  public Manifests manifests() {
    return manifests;
  }

  /** Only for a result without rules, or one rule's part of a result. */
  public Manifest manifest() {
    return manifests.only();
  }

  public Map<String, PagedFile> files() {
    return Collections.unmodifiableMap(files);
  }

  public PagedFile file(String digest) {
    return Objects.requireNonNull(files.get(digest), digest);
  }

  public List<LiveSegment> all() {
    return Collections.unmodifiableList(all);
  }

  /** Records are numbered below this. */
  public int recordLimit() {
    return all.isEmpty()
        ? 0
        : Math.addExact(all.getLast().firstRecord(), all.getLast().records().size());
  }

  public int blockLimit() {
    return all.isEmpty() ? 0 : all.getLast().firstBlock() + all.getLast().segment().blockCount();
  }

  public LiveSegment ofRecord(int record) {
    int found = Arrays.binarySearch(recordStarts, record);
    return all.get(found >= 0 ? found : -found - 2);
  }

  public LiveSegment ofBlock(int block) {
    return lastFrom(block, LiveSegment::firstBlock);
  }

  /**
   * For each segment, the live clusters that are not live in the same segment of another result.
   */
  public List<BitSet> clustersNotIn(Segments other) {
    Map<List<String>, RankedBits> theirs = new HashMap<>();
    other.all.forEach(it -> theirs.put(it.identity(), it.live()));
    List<BitSet> own = new ArrayList<>();
    for (LiveSegment segment : all) {
      own.add(segment.live().toBitSet());
      RankedBits shared = theirs.get(segment.identity());
      if (shared != null) {
        own.getLast().andNot(shared.toBitSet());
      }
    }
    return own;
  }

  private void add(String rule, Manifest manifest) {
    Tombstones dead = new Tombstones();
    manifest.tombstones().forEach(digest -> dead.addAll(file(digest)));
    for (int at = 0; at < manifest.segments().size(); at++) {
      Manifest.Item item = manifest.segments().get(at);
      Segment segment = Segment.open(file(item.segment()));
      BitSet live = dead.of(item.serial());
      live.flip(0, segment.clusters().count());
      List<BlockFile> blockFiles =
          item.blockFiles().stream().map(it -> new BlockFile(file(it))).toList();
      int firstCluster =
          all.isEmpty() ? 0 : all.getLast().firstCluster() + all.getLast().clusters().count();
      all.add(
          new LiveSegment(
              rule,
              manifest,
              item,
              segment,
              blockFiles,
              item.digests() == null ? null : new DigestFile(file(item.digests())),
              new RankedBits(live),
              manifest.marks() == null
                  ? Marks.ofBirths(segment, manifest)
                  : Marks.read(file(manifest.marks()), at),
              all.size(),
              recordLimit(),
              firstCluster,
              blockLimit()));
    }
  }

  private LiveSegment lastFrom(int number, ToIntFunction<LiveSegment> first) {
    return all.get(
        NumberColumn.firstAtLeast(number + 1L, all.size(), at -> first.applyAsInt(all.get(at)))
            - 1);
  }
}
