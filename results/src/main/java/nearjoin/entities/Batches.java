package nearjoin.entities;

import java.util.BitSet;
import java.util.List;

/**
 * Cuts what is dirty into complete batches of about one size. Nothing tells beforehand how much a
 * cluster leads to, so it goes by the last batch, and begins again with less if one grows too
 * large.
 */
final class Batches {
  private final Sources sources;
  private final Parts dirty;
  private final long batchBytes;
  private long seedBytes;
  private int lastNames;

  /** It takes each batch's parts out of those that are dirty. */
  Batches(Sources sources, Parts dirty, long batchBytes) {
    this.sources = sources;
    this.dirty = dirty;
    this.batchBytes = batchBytes;
    seedBytes = batchBytes;
  }

  Batch next() {
    while (true) {
      Batch batch = new Batch(sources, lastNames + lastNames / 16, _ -> {});
      int seeds =
          seed(batch, dirty.clusters(), batch::addCluster)
              + seed(batch, dirty.rows(), batch::addFormer)
              + seed(batch, List.of(dirty.links()), (_, link) -> batch.addLink(link));
      long seeded = batch.heapBytes();
      // What one seed leads to cannot be cut.
      if (batch.complete(seeds == 1 ? Long.MAX_VALUE : batchBytes + Math.max(batchBytes, seeded))) {
        dirty.removeAll(batch.taken());
        lastNames = (int) Math.min(batch.names().size(), batchBytes / Names.heapBytes(1, 0));
        seedBytes = Math.max(1, (long) ((double) seeded / batch.heapBytes() * batchBytes));
        return batch;
      }
      seedBytes = Math.max(1, Math.min(seedBytes, seeded) / 4);
    }
  }

  private int seed(Batch batch, List<BitSet> sets, Parts.Sink add) {
    int seeds = 0;
    for (int place = 0; place < sets.size(); place++) {
      BitSet set = sets.get(place);
      for (int at = set.nextSetBit(0);
          at >= 0 && batch.heapBytes() < seedBytes;
          at = set.nextSetBit(at + 1)) {
        add.accept(place, at);
        seeds++;
      }
    }
    return seeds;
  }
}
