package nearjoin.join.signatures.cell.search;

import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.DoubleAdder;
import nearjoin.join.signatures.signature.PairFilter;
import nearjoin.records.tokens.Threshold;

/** What the steps of one join share. It lends buffers, since fresh memory is slow to touch. */
final class Workspace {
  /** Room for an array's header, so that it fills the collector's regions and spills into none. */
  static final int SPARE_LONGS = 4;

  /** The collector puts a large array at the start of a region, and its header takes two longs. */
  static final int LONGS_TO_CACHE_LINE = 6;

  private static final int SMALLEST_LENT = 1 << 10;

  /** Once they are compiled, vectors pay in a join that is so many times smaller. */
  private static final int SMALLER_WHEN_COMPILED = 200;

  private static final DoubleAdder PAIRS_IN_PROCESS = new DoubleAdder();

  final SizeBounds bounds;

  final CountFilter countFilter;
  final PairSink sink;
  final Tuning tuning;
  final int offices;
  final Workers workers = new Workers();

  /** Roughly how many of all pairs have been dealt with. */
  final DoubleAdder pairsDone = new DoubleAdder();

  private final PairFilter filter;
  private final ConcurrentHashMap<Integer, Queue<long[]>> buffers = new ConcurrentHashMap<>();
  private final ConcurrentHashMap<Thread, Scan> scans = new ConcurrentHashMap<>();
  private final ConcurrentHashMap<Thread, Buckets.Writer> writers = new ConcurrentHashMap<>();
  private final ConcurrentHashMap<Thread, KeyScan.Buffers> keyBuffers = new ConcurrentHashMap<>();

  Workspace(Threshold threshold, PairSink sink, Tuning tuning, int offices, double pairs) {
    countFilter = CountFilter.best(repaysVectors(pairs, tuning));
    bounds = new SizeBounds(threshold);
    filter = new PairFilter(threshold);
    this.sink = sink;
    this.tuning = tuning;
    this.offices = offices;
  }

  private static boolean repaysVectors(double pairs, Tuning tuning) {
    PAIRS_IN_PROCESS.add(pairs);
    return PAIRS_IN_PROCESS.sum() >= tuning.vectorPairs()
        && pairs * SMALLER_WHEN_COMPILED >= tuning.vectorPairs();
  }

  /** The exact test of two rows. */
  boolean inDoubt(char[] x, int atX, char[] y, int atY) {
    int sizeX = Row.size(x, atX);
    int sizeY = Row.size(y, atY);
    return filter.inDoubt(sizeX, x, atX, Row.length(x, atX), sizeY, y, atY, Row.length(y, atY));
  }

  /** Gives the sink two rows, if it wants them and they are in doubt. */
  @SuppressWarnings("ReferenceEquality")
  void offer(char[] x, int atX, char[] y, int atY) {
    // A row that meets itself need not be fetched.
    if ((atX == atY && x == y) || Row.office(x, atX) == Row.office(y, atY)) {
      return;
    }
    int label = sink.label(Row.number(x, atX));
    boolean isAlike = label != PairSink.NO_LABEL && label == sink.label(Row.number(y, atY));
    if (!isAlike && inDoubt(x, atX, y, atY)) {
      sink.accept(Row.number(x, atX), Row.number(y, atY));
    }
  }

  boolean usesVectors() {
    return !(countFilter instanceof ScalarFilter);
  }

  /** What each thread's own buffers may take. */
  long threadBytes() {
    return tuning.memoryBytes() / 8 / Workers.threads();
  }

  /** This thread's, on the terms of {@link #scan}. */
  KeyScan.Buffers keyBuffers() {
    return keyBuffers.computeIfAbsent(
        Thread.currentThread(), _ -> new KeyScan.Buffers(threadBytes() / 4));
  }

  /** This thread's. Its user must not wait for other steps, which the thread might then run. */
  Scan scan() {
    Scan own = scans.get(Thread.currentThread());
    return own != null ? own : scans.computeIfAbsent(Thread.currentThread(), _ -> new Scan(this));
  }

  /** This thread's, on the same terms. */
  Buckets.Writer writer() {
    int entries = Math.clamp(tuning.memoryBytes() / Workers.threads() / 256, 1 << 6, 1 << 16);
    return writers.computeIfAbsent(
        Thread.currentThread(),
        _ -> new Buckets.Writer(this, Integer.highestOneBit(entries) - SPARE_LONGS));
  }

  /** At least so long, with any content. */
  long[] borrow(int length) {
    if (length < SMALLEST_LENT) {
      return new long[length];
    }
    long power = Long.highestOneBit(length + SPARE_LONGS - 1L);
    // Few lengths let buffers be used again, but half of a large one is too much to waste.
    long step = (long) length * Long.BYTES < threadBytes() ? power : power / 8;
    long least = Math.ceilDiv((long) length + SPARE_LONGS, step) * step;
    for (long longs = least; longs <= 2 * power; longs += step) {
      long[] free = free((int) (longs - SPARE_LONGS)).poll();
      if (free != null) {
        return free;
      }
    }
    return new long[(int) (least - SPARE_LONGS)];
  }

  void giveBack(long[] buffer) {
    if (buffer.length >= SMALLEST_LENT) {
      free(buffer.length).add(buffer);
    }
  }

  private Queue<long[]> free(int length) {
    return buffers.computeIfAbsent(length, _ -> new ConcurrentLinkedQueue<>());
  }
}
