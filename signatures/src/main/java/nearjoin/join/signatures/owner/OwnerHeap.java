package nearjoin.join.signatures.owner;

import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.cell.storage.Segments;

/**
 * Divides a node's heap among its cells, under all rules. A node that runs out exits, so all that
 * grows with a cell is counted here. Most of it adapts to the room that it is given. The rest is
 * refused before it is allocated, in words that name the heap that it needs.
 *
 * <p>The <em>spare</em> heap is what the node's other duties leave. Cells hold some of it between
 * their steps, and the remainder is the <em>work room</em>, which they use one at a time to decode,
 * join or encode.
 */
public final class OwnerHeap {
  private static final long MEGABYTE = 1 << 20;
  private static final long IDLE_BYTES = 16 * MEGABYTE;

  /** Arriving messages take an eighth of the heap, up to this, */
  private static final long MOST_ARRIVING_BYTES = 1024 * MEGABYTE;

  /** and so does the signing of its own records. */
  private static final long MOST_SIGNING_BYTES = 128 * MEGABYTE;

  /** A search takes more than it is given, but in a large room no more than this. */
  private static final long MOST_SEARCH_EXCESS_BYTES = 9 * 1024 * MEGABYTE;

  private static final int EIGHTH = 8;

  /**
   * Upper bounds, which tests lower to have many segments and passes on few records.
   *
   * @param leastSlices a cell is spread over so many hubs, if its site has them, whatever that
   *     costs
   */
  public record Portions(int segmentRows, long indexBytes, long searchBytes, int leastSlices) {
    public static final Portions USUAL =
        new Portions(Segments.USUAL_ROWS, Long.MAX_VALUE, Long.MAX_VALUE);

    public Portions(int segmentRows, long indexBytes, long searchBytes) {
      this(segmentRows, indexBytes, searchBytes, 1);
    }

    public Portions withLeastSlices(int hubs) {
      return new Portions(segmentRows, indexBytes, searchBytes, hubs);
    }
  }

  private final long heapBytes;
  private final LongSupplier storeBytes;
  private final Portions portions;
  private final Set<Share> shares = ConcurrentHashMap.newKeySet();

  public OwnerHeap(long heapBytes, LongSupplier storeBytes, Portions portions) {
    this.heapBytes = heapBytes;
    this.storeBytes = storeBytes;
    this.portions = portions;
  }

  /** One user's part, until it is closed. For one thread. */
  public final class Share implements AutoCloseable {
    private final boolean ofCell;
    private volatile long fixedBytes;
    private volatile long adaptingBytes;

    private Share(boolean ofCell) {
      this.ofCell = ofCell;
    }

    /**
     * States what the cell holds that no smaller room would shrink, or is about to hold. Throws
     * {@code OVER_LIMIT} if that leaves less than a quarter of the spare heap.
     */
    void hold(long bytes) {
      fixedBytes = bytes;
      long all = shares.stream().mapToLong(share -> share.fixedBytes).sum();
      if (all > spareBytes(heapBytes) / 4 * 3) {
        throw refusal("the clusters, pairs and deleted records of its cells", all / 3 * 4);
      }
    }

    /** As {@link #hold}, for what a node can do without. After a refusal it holds what it did. */
    public void holdIfItFits(long bytes, String what) {
      long all = shares.stream().mapToLong(share -> share.fixedBytes).sum() + bytes - fixedBytes;
      if (bytes > fixedBytes && all > spareBytes(heapBytes) / 2) {
        throw refusal(what, 2 * all);
      }
      fixedBytes = bytes;
    }

    /** States what it holds in the rooms of {@link #partBytes}. */
    void noteAdapting(long bytes) {
      adaptingBytes = bytes;
    }

    /**
     * For each of the things that adapt and stay: indexes, pairs, token sets, and answers. The
     * node's cells divide it among them, so it shrinks when another arrives.
     */
    public long partBytes() {
      return partBytes(1);
    }

    /** Leaves room for a cell of each rule, even before those have arrived. */
    long partBytes(int rules) {
      long cells = ofCell ? shares.stream().filter(share -> share.ofCell).count() : 1;
      return spareBytes(heapBytes) / EIGHTH / Math.max(rules, cells);
    }

    public long indexBytes(int rules) {
      return Math.min(portions.indexBytes() / rules, partBytes(rules));
    }

    int segmentRows() {
      return portions.segmentRows();
    }

    int leastSlices() {
      return portions.leastSlices();
    }

    public long workBytes() {
      return Math.max(spareBytes(heapBytes) / EIGHTH, spareBytes(heapBytes) - heldBytes());
    }

    public long searchBytes() {
      long work = workBytes();
      return Math.min(portions.searchBytes(), Math.max(work / 2, work - MOST_SEARCH_EXCESS_BYTES));
    }

    /** For work that needs so much room. */
    NearjoinException refusalOfWork(String what, long bytes) {
      return refusal(what, bytes + heldBytes());
    }

    @Override
    public void close() {
      shares.remove(this);
    }
  }

  /** For work that holds nothing between its requests. */
  public Share share() {
    return open(new Share(false));
  }

  Share shareOfCell() {
    return open(new Share(true));
  }

  private Share open(Share share) {
    shares.add(share);
    return share;
  }

  private long heldBytes() {
    return shares.stream().mapToLong(share -> share.fixedBytes + share.adaptingBytes).sum();
  }

  private long spareBytes(long heap) {
    long store = storeBytes.getAsLong();
    long arriving = Math.min(heap / EIGHTH, MOST_ARRIVING_BYTES);
    long signing = store == 0 ? 0 : Math.min(heap / EIGHTH, MOST_SIGNING_BYTES);
    return Math.max(0, heap - IDLE_BYTES - store - arriving - signing);
  }

  /** The figure has an eighth to spare, since a collector keeps some of -Xmx to itself. */
  private NearjoinException refusal(String what, long neededSpareBytes) {
    long needed = heapBytes;
    do {
      needed += Math.max(MEGABYTE, needed / 64);
    } while (spareBytes(needed) < neededSpareBytes);
    return new NearjoinException(
        ErrorCode.OVER_LIMIT,
        String.format(
            Locale.ROOT,
            "As an owner, it needs at least %,d MB of heap for %s, and has %,d MB. Restart it with a larger -Xmx in NEARJOIN_JAVA_OPTS. It keeps the signatures that it has received.",
            Math.ceilDiv(needed + needed / EIGHTH, MEGABYTE),
            what,
            heapBytes / MEGABYTE));
  }
}
