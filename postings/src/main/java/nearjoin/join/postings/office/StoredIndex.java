package nearjoin.join.postings.office;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Folders;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.scratch.ChunkReader;
import nearjoin.join.scratch.ChunkWriter;
import nearjoin.join.scratch.LostFile;
import nearjoin.join.scratch.MappedFiles;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;

/**
 * An office's index on disk: a <em>settled</em> {@link IndexSegment}, which runs share, and perhaps
 * a <em>recent</em> one. A night rewrites only the recent layer, until that is large enough to
 * settle.
 *
 * <pre>
 * manifest: build  order digest  cutoff  first new pointer  died  dead  shed...  seal...
 * </pre>
 *
 * @param build random, so that an index that was lost and built again can be told from the first
 * @param firstNewPointer where the profiles of the versions written since the base run begin
 * @param died the versions that were live in the base run and are not now, ascending
 * @param dead the indexed versions that are no longer live, ascending
 * @param shed for each shard, the base's ranks that a {@link IndexCompaction} left out, if there
 *     was one
 * @param seals one for each layer
 */
record StoredIndex(
    int build,
    int firstNewPointer,
    long[] died,
    long[] dead,
    List<byte[]> shed,
    List<IndexSegment> layers,
    List<IndexSegment.Seal> seals) {
  static final StoredIndex NOTHING =
      new StoredIndex(0, 0, new long[0], new long[0], List.of(), List.of(), List.of());
  private static final String MANIFEST = "manifest";

  /** With daily changes of 1.25%, the whole index is rewritten every 16 nights. */
  private static final int SETTLED_TO_RECENT = 5;

  /** Bounds the waste of disk. Shedding sooner would cost more rewriting, and more bits a rank. */
  private static final int LIVE_TO_DEAD = 16;

  /**
   * Checks every byte, so that no answer rests on a damaged one.
   *
   * @param wanted its cutoff's running hash tells it from an index of other records
   * @return empty if there is no manifest of such an index
   */
  static Optional<StoredIndex> open(
      Path folder, TokenOrder order, Predicate<Position> wanted, MappedFiles mapped)
      throws IOException {
    if (Files.notExists(folder.resolve(MANIFEST))) {
      return Optional.empty();
    } else if (!ChunkReader.isIntact(folder.resolve(MANIFEST))) {
      throw new LostFile(folder.resolve(MANIFEST), "is damaged", null);
    }
    try (ChunkReader manifest = new ChunkReader(folder.resolve(MANIFEST))) {
      ByteReader in = manifest.item();
      int build = (int) in.fixed(Integer.BYTES);
      if (in.fixed(Long.BYTES) != order.digest() || !wanted.test(Position.read(in))) {
        return Optional.empty();
      }
      int firstNewPointer = in.smallNumber();
      long[] died = in.ascending();
      long[] dead = in.ascending();
      List<byte[]> shed = in.list(in::bytes);
      List<IndexSegment.Seal> seals = in.list(() -> IndexSegment.Seal.read(in));
      return Optional.of(
          new StoredIndex(
              build,
              firstNewPointer,
              died,
              dead,
              shed,
              openLayers(folder, order, seals, mapped),
              seals));
    }
  }

  /** Writes the index that holds the live part of this one at least, and the versions since. */
  StoredIndex extend(
      Path folder, TokenOrder order, Snapshot snapshot, OfficePlan plan, MappedFiles mapped)
      throws IOException {
    Folders.empty(folder);
    boolean sheds = dead.length > plan.cutoff().records() / LIVE_TO_DEAD;
    StoredIndex old = sheds ? withoutDead(layerFolder(folder, 0), order, mapped) : this;
    int kept = old.layers.isEmpty() || old.isDueToSettle() ? 0 : 1;
    List<IndexSegment> nextLayers = new ArrayList<>(old.layers.subList(0, kept));
    List<IndexSegment.Seal> nextSeals = new ArrayList<>(old.seals.subList(0, kept));
    if (kept > 0 && !sheds) {
      layers.getFirst().linkInto(layerFolder(folder, 0));
    }
    Path written = layerFolder(folder, kept);
    int firstNew = endPointer(old.layers);
    new IndexBuilder(written, order, old.layers.subList(kept, old.layers.size()), firstNew)
        .build(snapshot, plan.baseSequence());
    nextLayers.add(IndexSegment.map(written, endPointer(nextLayers), order, mapped));
    nextSeals.add(nextLayers.getLast().seal());
    long[] diedSince = plan.isFresh() ? new long[0] : snapshot.diedAfter(plan.baseSequence());
    long[] nextDead =
        LongStream.concat(Arrays.stream(old.dead), Arrays.stream(diedSince)).sorted().toArray();
    StoredIndex next =
        new StoredIndex(
            ThreadLocalRandom.current().nextInt(),
            firstNew,
            diedSince,
            nextDead,
            sheds ? old.shed : List.of(),
            nextLayers,
            nextSeals);
    // What was copied has new checksums now, which would vouch for any damage to its source.
    requireIntact();
    if (sheds) {
      old.requireIntact();
    }
    next.writeManifest(folder, order, plan.cutoff());
    return next;
  }

  void requireIntact() throws LostFile {
    for (IndexSegment layer : layers) {
      layer.requireIntact();
    }
  }

  boolean isLive(long sequence) {
    return Arrays.binarySearch(dead, sequence) < 0;
  }

  private StoredIndex withoutDead(Path layerFolder, TokenOrder order, MappedFiles mapped)
      throws IOException {
    List<byte[]> ranks = new IndexCompaction(layerFolder, order, this).copyLive();
    IndexSegment live = IndexSegment.map(layerFolder, 0, order, mapped);
    return new StoredIndex(
        0, 0, new long[0], new long[0], ranks, List.of(live), List.of(live.seal()));
  }

  private boolean isDueToSettle() {
    int settled = layers.getFirst().endPointer();
    return endPointer(layers) - settled > settled / SETTLED_TO_RECENT;
  }

  private void writeManifest(Path folder, TokenOrder order, Position cutoff) throws IOException {
    try (ChunkWriter manifest = new ChunkWriter(folder.resolve(MANIFEST))) {
      ByteWriter out =
          cutoff.write(
              manifest.item().fixed(build, Integer.BYTES).fixed(order.digest(), Long.BYTES));
      out.number(firstNewPointer)
          .ascending(died)
          .ascending(dead)
          .list(shed, out::bytes)
          .list(seals, seal -> seal.write(out));
      manifest.finish();
    }
  }

  private static List<IndexSegment> openLayers(
      Path folder, TokenOrder order, List<IndexSegment.Seal> seals, MappedFiles mapped)
      throws LostFile {
    List<IndexSegment> layers = new ArrayList<>();
    for (IndexSegment.Seal seal : seals) {
      Path layer = layerFolder(folder, layers.size());
      try {
        layers.add(IndexSegment.map(layer, endPointer(layers), order, mapped));
      } catch (IOException e) {
        throw new LostFile(layer, "is incomplete", e);
      }
      if (layers.getLast().checksum() != seal.checksum()) {
        throw new LostFile(layer, "is damaged", null);
      }
    }
    return layers;
  }

  private static int endPointer(List<IndexSegment> layers) {
    return layers.isEmpty() ? 0 : layers.getLast().endPointer();
  }

  private static Path layerFolder(Path folder, int layer) {
    return folder.resolve(layer == 0 ? "settled" : "recent");
  }
}
