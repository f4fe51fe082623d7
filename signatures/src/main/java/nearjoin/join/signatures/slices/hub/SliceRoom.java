package nearjoin.join.signatures.slices.hub;

import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import nearjoin.join.signatures.cell.storage.IndexCache;
import nearjoin.join.signatures.owner.BatchDecoder;
import nearjoin.join.signatures.owner.OwnerHeap;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.LiveRules;
import nearjoin.join.signatures.signature.SignatureList;

/** The heap of a hub's slices. They hold none between requests. */
final class SliceRoom implements AutoCloseable {
  private static final int SHARES = 256;

  /** A coded batch, as signatures in growing lists and as their ids. */
  private static final int DECODED_PER_CODED = 16;

  private final LiveRules rules;
  private final OwnerHeap.Share heap;
  private final Semaphore decoding = new Semaphore(SHARES, true);

  SliceRoom(LiveRules rules, OwnerHeap heap) {
    this.rules = rules;
    this.heap = heap.share();
  }

  IndexCache indexCache() {
    return new IndexCache(heap.indexBytes(rules.count()));
  }

  long searchBytes() {
    return heap.searchBytes();
  }

  /**
   * Batches share one part of the heap. One that outgrows its share is decoded in the work room.
   */
  <T> T decode(Plan plan, byte[] born, Function<SignatureList, T> use) throws InterruptedException {
    long shareBytes = Math.max(1, heap.partBytes() / rules.count() / SHARES);
    int shares =
        Math.clamp(Math.ceilDiv((long) DECODED_PER_CODED * born.length, shareBytes), 1, SHARES);
    BatchDecoder decoder = new BatchDecoder(plan, heap);
    decoding.acquire(shares);
    try {
      Optional<SignatureList> rows = decoder.decodeIfFits(born, shares * shareBytes);
      if (rows.isPresent()) {
        return use.apply(rows.get());
      }
    } finally {
      decoding.release(shares);
    }
    return rules.joinInTurn(() -> use.apply(decoder.decode(born, heap.workBytes())));
  }

  @Override
  public void close() {
    heap.close();
  }
}
