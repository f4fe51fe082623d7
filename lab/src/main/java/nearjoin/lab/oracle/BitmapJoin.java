package nearjoin.lab.oracle;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The records under one token, joined by their bitmaps. It is the right way when few match. */
final class BitmapJoin {
  private static final int LEAST_CROWD = 200;
  private static final int SAMPLED_PAIRS = 128;
  private static final int CLOSE_PAIRS_IN_A_CROWD = 4;

  private final int token;
  private final Corpus corpus;
  private final Bounds bounds;
  private final int[] records;
  private final int[] offices;
  private final int[] sizes;
  private final long[] lowBits;
  private final long[] highBits;
  private int inShortPrefix;
  private @Nullable WideBitmaps wide;
  private int merges;

  BitmapJoin(int token, int[] entries, Corpus corpus, Summaries summaries, Bounds bounds) {
    this.token = token;
    this.corpus = corpus;
    this.bounds = bounds;
    records = new int[entries.length];
    offices = new int[entries.length];
    sizes = new int[entries.length];
    lowBits = new long[entries.length];
    highBits = new long[entries.length];
    for (int at = 0; at < entries.length; at++) {
      int record = entries[at] & ~PrefixIndex.IN_SHORT_PREFIX;
      inShortPrefix += record == entries[at] ? 0 : 1;
      records[at] = record;
      offices[at] = summaries.office(record);
      sizes[at] = summaries.size(record);
      lowBits[at] = summaries.lowBits(record);
      highBits[at] = summaries.highBits(record);
    }
  }

  int[] records() {
    return records;
  }

  /** Whether so many pairs are close that a {@link Crowd} is faster. */
  boolean isCrowded() {
    if (records.length < LEAST_CROWD || inShortPrefix == 0) {
      return false;
    }
    var random = new SplittableRandom(token);
    int close = 0;
    for (int sample = 0; sample < SAMPLED_PAIRS; sample++) {
      int x = random.nextInt(records.length);
      int y = random.nextInt(records.length);
      int allowed = bounds.maxDifference(sizes[x]);
      if (difference(lowBits[x], highBits[x], y) <= allowed && exactDifference(x, y) <= allowed) {
        close++;
      }
    }
    return close >= CLOSE_PAIRS_IN_A_CROWD;
  }

  /** The smaller record of a pair holds its first common token in the short prefix. */
  void join(PairSink sink) {
    int laterOffices = 0;
    int ownStart = inShortPrefix;
    int ownEnd = inShortPrefix;
    for (int x = 0; x < inShortPrefix; x++) {
      laterOffices = skipOfficesBelow(offices[x] + 1, laterOffices, inShortPrefix);
      ownStart = skipOfficesBelow(offices[x], ownStart, records.length);
      ownEnd = skipOfficesBelow(offices[x] + 1, ownEnd, records.length);
      scan(x, laterOffices, ownStart, sink);
      scan(x, ownEnd, records.length, sink);
    }
  }

  private int skipOfficesBelow(int office, int from, int to) {
    int at = from;
    while (at < to && offices[at] < office) {
      at++;
    }
    return at;
  }

  private void scan(int x, int from, int to, PairSink sink) {
    int allowed = bounds.maxDifference(sizes[x]);
    for (int y = nextClose(x, allowed, from, to); y < to; y = nextClose(x, allowed, y + 1, to)) {
      int needed = bounds.leastOverlap(sizes[x], sizes[y]);
      int most = sizes[x] + sizes[y] - 2 * needed;
      if (difference(lowBits[x], highBits[x], y) <= most && passesWide(x, y, most)) {
        int[][] tokens = corpus.tokens();
        int overlap = Merge.overlap(tokens[records[x]], tokens[records[y]], token, needed);
        if (overlap >= needed) {
          sink.pair(records[x], records[y], overlap, sizes[x] + sizes[y] - overlap);
        }
      }
    }
  }

  /** Wide bitmaps cost about a merge for each record, so they are made once merges cost as much. */
  private boolean passesWide(int x, int y, int most) {
    if (wide == null && ++merges > records.length) {
      wide = new WideBitmaps(records, corpus);
    }
    return wide == null || wide.difference(x, y) <= most;
  }

  private int exactDifference(int x, int y) {
    int[][] tokens = corpus.tokens();
    return sizes[x] + sizes[y] - 2 * Merge.overlap(tokens[records[x]], tokens[records[y]], 0, 0);
  }

  /** The hottest loop, kept free of calls so that it stays in registers. */
  private int nextClose(int x, int allowed, int from, int to) {
    long low = lowBits[x];
    long high = highBits[x];
    for (int y = from; y < to; y++) {
      if (difference(low, high, y) <= allowed) {
        return y;
      }
    }
    return to;
  }

  private int difference(long low, long high, int y) {
    return Long.bitCount(low ^ lowBits[y]) + Long.bitCount(high ^ highBits[y]);
  }
}
