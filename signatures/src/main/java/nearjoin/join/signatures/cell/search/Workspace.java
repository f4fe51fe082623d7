package nearjoin.join.signatures.cell.search;

import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.DoubleAdder;
import nearjoin.join.signatures.signature.PairFilter;
import nearjoin.records.tokens.Threshold;

/** What the steps of one join share. */
final class Workspace {

  private static final DoubleAdder PAIRS_IN_PROCESS = new DoubleAdder();

  final SizeBounds bounds;

  final CountFilter countFilter;
  final PairSink sink;
  final Tuning tuning;
  final int offices;
  final ArrayPool<long[]> longs;
  final ArrayPool<char[]> chars;
  final Workers workers;

  /** Roughly how many of all pairs have been dealt with. */
  final DoubleAdder pairsDone;

  private final PairFilter filter;

  private final ConcurrentHashMap<Thread, Scan> scans = new ConcurrentHashMap<>();
  private final ConcurrentHashMap<Thread, Buckets.Writer> writers = new ConcurrentHashMap<>();

  Workspace(Threshold threshold, PairSink sink, Tuning tuning, int offices, double pairs) {
    countFilter = CountFilter.best(repaysVectors(pairs, tuning));
    bounds = new SizeBounds(threshold);
    filter = new PairFilter(threshold);
    this.sink = sink;
    workers = new Workers();
    pairsDone = new DoubleAdder();
    this.tuning = tuning;
    this.offices = offices;
    longs = new ArrayPool<>(long[]::new, it -> it.length, threadBytes() / Long.BYTES);
    chars = new ArrayPool<>(char[]::new, it -> it.length, threadBytes() / Character.BYTES);
  }

  private Workspace(Workspace other, PairSink sink) {
    this.sink = sink;
    countFilter = other.countFilter;
    bounds = other.bounds;
    filter = other.filter;
    workers = other.workers;
    pairsDone = other.pairsDone;
    tuning = other.tuning;
    offices = other.offices;
    longs = other.longs;
    chars = other.chars;
  }

  /** For a part of the same join. */
  Workspace with(PairSink otherSink) {
    return new Workspace(this, otherSink);
  }

  private static boolean repaysVectors(double pairs, Tuning tuning) {
    PAIRS_IN_PROCESS.add(pairs);
    return PAIRS_IN_PROCESS.sum() >= tuning.vectorPairs();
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

  /** Before a search that needs arrays of other lengths. */
  void forgetArrays() {
    longs.clear();
    chars.clear();
  }

  boolean usesVectors() {
    return !(countFilter instanceof ScalarFilter);
  }

  /** What each thread's own buffers may take. */
  long threadBytes() {
    return tuning.memoryBytes() / 8 / Workers.threads();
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
        _ -> new Buckets.Writer(this, Integer.highestOneBit(entries) - ArrayPool.SPARE));
  }
}
