package nearjoin.entities;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.format.ByteStrings;
import nearjoin.results.format.PagedFile;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RankedBits;
import org.jspecify.annotations.Nullable;

/** The entities of one run. It never changes, and any number of threads may read it. */
public final class EntityTable {
  /** What a first run builds on. */
  public static final EntityTable EMPTY =
      new EntityTable(
          PagedFile.inMemory(EntityManifest.EMPTY.encode(List.of(), new LinkedHashMap<>())),
          Map.of());

  private final String digest;
  private final Root root;
  private final List<EntitySegment> segments;
  private final @Nullable PagedFile links;

  /** What is read of the manifest's file, and shared by all who open it. */
  private record Root(
      EntityManifest manifest,
      List<RankedBits> live,
      SequencedMap<List<String>, Exclusions> exclusions) {
    static Root read(PagedFile file) {
      EntityManifest.Stored stored = EntityManifest.read(file);
      EntityManifest manifest = stored.manifest();
      ByteStrings live = stored.liveRows();
      return new Root(
          manifest,
          IntStream.range(0, manifest.segments().size())
              .mapToObj(at -> new RankedBits(BitSet.valueOf(live.get(at))))
              .toList(),
          EntityManifest.readExclusions(stored.exclusions()));
    }
  }

  /** Takes the {@link EntityManifest#essentialFiles} by their digests. */
  public EntityTable(PagedFile manifest, Map<String, PagedFile> files) {
    digest = manifest.digest();
    root = manifest.memo().get(Root.class, Root.class, () -> Root.read(manifest));
    segments =
        root.manifest.segments().stream()
            .map(it -> Objects.requireNonNull(files.get(it.file())))
            .map(
                it ->
                    it.memo()
                        .get(EntitySegment.class, EntitySegment.class, () -> new EntitySegment(it)))
            .toList();
    String linksFile = root.manifest.links();
    links = linksFile == null ? null : Objects.requireNonNull(files.get(linksFile));
  }

  public String digest() {
    return digest;
  }

  public EntityManifest manifest() {
    return root.manifest;
  }

  /** The place in the feed up to which this table has all changes. */
  public Serial cursor() {
    return manifest().history().runs().getLast().end();
  }

  public Links links() {
    return links == null ? Links.NONE : Links.open(links);
  }

  public int linkBytes() {
    return links == null ? 0 : links.content().limit();
  }

  /** The entity that has an id, or the one that it was merged into. Empty if that has ended. */
  public Optional<Entity> find(Serial id) {
    Serial survivor = resolve(id);
    long number = Serial.number(survivor.run(), survivor.count());
    return findRow(segment -> segment.row(number));
  }

  /** The id itself, or the last one that it was merged into. Throws if it was never issued. */
  public Serial resolve(Serial id) {
    RunHistory history = manifest().history();
    if (history.runOf(id).filter(it -> id.count() >= 1 && id.count() <= it.ids()).isEmpty()) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND,
          "No run up to %d has issued the id %s. An id is unknown too if it is younger than a restored backup."
              .formatted(cursor().run(), id));
    }
    long number = Serial.number(id.run(), id.count());
    for (long into = mergedInto(number); into != 0; into = mergedInto(number)) {
      number = into;
    }
    return history.id(number);
  }

  public Optional<Entity> of(RecordName record) {
    return findRow(segment -> segment.rowOf(segment.find(record)));
  }

  Optional<Entity> findRow(ToIntFunction<EntitySegment> rowIn) {
    for (int place = 0; place < segments.size(); place++) {
      int row = rowIn.applyAsInt(segments.get(place));
      if (row != EntitySegment.NONE && live(place).contains(row)) {
        return Optional.of(new Entity(this, place, row));
      }
    }
    return Optional.empty();
  }

  List<EntitySegment> segments() {
    return segments;
  }

  RankedBits live(int place) {
    return root.live.get(place);
  }

  /** Copies that the caller may change. */
  List<BitSet> liveRows() {
    return root.live.stream().map(RankedBits::toBitSet).toList();
  }

  SequencedMap<List<String>, Exclusions> exclusions() {
    return root.exclusions;
  }

  Exclusions exclusions(LiveSegment segment) {
    return root.exclusions.getOrDefault(segment.identity(), Exclusions.NONE);
  }

  /** The essential ones, in a map that the caller may change. */
  Map<String, PagedFile> files() {
    Map<String, PagedFile> files = new ConcurrentHashMap<>();
    Stream.concat(segments.stream().map(EntitySegment::file), Stream.ofNullable(links))
        .forEach(it -> files.put(it.digest(), it));
    return files;
  }

  private long mergedInto(long number) {
    return segments.stream().mapToLong(it -> it.mergedInto(number)).max().orElse(0);
  }
}
