package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.LongArrayList;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A copy of one side of a {@link KeyJoin}, in order of size, so small that fetching a row reads one
 * cache line. A row is four or eight longs: the {@link Symbols} of its first ranks, without those
 * that it has passed and those known to be common. The top four bits of the first two longs say how
 * many ranks it has skipped, and those of the next two how many symbols it has.
 */
final class PackedRows implements AutoCloseable {
  static final int NARROW = 4;
  static final int WIDE = 8;
  static final int MOST_SYMBOLS = WIDE * Symbols.PER_LONG;

  /** A row that has skipped more has no partner that a {@link KeyJoin} takes. */
  static final int MOST_SKIPPED = MOST_SYMBOLS;

  private static final int SPARE_SHIFT = Symbols.PER_LONG * Symbols.BITS;

  final long[] longs;
  final int stride;

  /** Each row's entry in its group, with its size in place of its skips. */
  final Rows sources;

  private final AtomicLongArray deferred;
  private final CommonRanks common;
  private final Workspace workspace;

  PackedRows(Rows rows, SizeCensus census, CommonRanks common, int stride, Workspace workspace) {
    this.stride = stride;
    deferred = new AtomicLongArray(Math.ceilDiv(rows.count(), Long.SIZE));
    this.common = common;
    this.workspace = workspace;
    longs = workspace.borrow(start(rows.count()));
    sources = rows.withEntries(workspace.borrow(rows.count()), 0, rows.count());
    int parts = census.countsByPart.length;
    int[][] nextRows = new int[parts][SizeCensus.SIZES];
    int row = 0;
    for (int size : census.sizes) {
      for (int part = 0; part < parts; part++) {
        nextRows[part][size] = row;
        row += census.countsByPart[part][size];
      }
    }
    workspace.workers.forEach(parts, part -> pack(rows.part(part, parts), nextRows[part]));
  }

  int start(int row) {
    return Workspace.LONGS_TO_CACHE_LINE + row * stride;
  }

  int size(int row) {
    return Row.leastSkips(sources.entry(row));
  }

  static int skipped(long[] longs, int start) {
    return spareByte(longs, start);
  }

  static int symbols(long[] longs, int start) {
    return spareByte(longs, start + 2);
  }

  /**
   * Copies the rows of some {@link KeyEntry key entries} side by side. With no branch that depends
   * on a row, the processor fetches many at once.
   */
  void gather(long[] entries, int from, int count, long[] into) {
    long[] all = longs;
    for (int half = 0; half < stride; half += NARROW) {
      for (int i = 0, to = half; i < count; i++, to += stride) {
        int at = start(KeyEntry.row(entries[from + i])) + half;
        into[to + 3] = all[at + 3];
        into[to] = all[at];
        into[to + 1] = all[at + 1];
        into[to + 2] = all[at + 2];
      }
    }
  }

  /** Leaves a row's pairs with the other side's deferred rows to another search. Thread-safe. */
  void defer(int row) {
    if ((deferred.get(row >>> 6) >>> row & 1) == 0) {
      deferred.accumulateAndGet(row >>> 6, 1L << row, (a, b) -> a | b);
    }
  }

  Rows deferred() {
    LongArrayList entries = new LongArrayList();
    for (int word = 0; word < deferred.length(); word++) {
      for (long rest = deferred.get(word); rest != 0; rest &= rest - 1) {
        long entry = sources.entry(word * Long.SIZE + Long.numberOfTrailingZeros(rest));
        entries.add(Row.entry(Row.address(entry), Row.passed(entry), 0));
      }
    }
    return sources.withEntries(entries.buffer, 0, entries.size());
  }

  @Override
  public void close() {
    workspace.giveBack(longs);
    workspace.giveBack(sources.entries());
  }

  private void pack(Rows some, int[] nextRows) {
    int[] symbols = new int[MOST_SYMBOLS + Symbols.PER_LONG];
    for (int i = 0; i < some.count(); i++) {
      pack(some.data(), some.entry(i), nextRows, symbols);
    }
  }

  private void pack(char[] data, long entry, int[] nextRows, int[] symbols) {
    int at = Row.address(entry);
    int size = Row.size(data, at);
    int first = common.start(data, entry);
    int count = translate(data, at + first, at + Row.length(data, at), symbols);
    int row = nextRows[size]++;
    sources.entries()[row] = Row.entry(at, Row.passed(entry), size);
    long spare = Math.min(first - common.passed(), MOST_SKIPPED) | count << Byte.SIZE;
    for (int i = 0, from = 0; i < stride; i++, from += Symbols.PER_LONG, spare >>>= 4) {
      long six = three(symbols, from) | (long) three(symbols, from + 3) << 3 * Symbols.BITS;
      int bits = Math.min(Math.max(count - from, 0), Symbols.PER_LONG) * Symbols.BITS;
      longs[start(row) + i] = (six & ((1L << bits) - 1)) | spare << SPARE_SHIFT;
    }
  }

  private int translate(char[] data, int from, int to, int[] symbols) {
    char[] known = common.ranks();
    int nextKnown = common.passed();
    int most = stride * Symbols.PER_LONG;
    int count = 0;
    int previous = -1;
    int earlier = 0;
    for (int i = from; i < to && count < most; i++) {
      int rank = data[i];
      if (nextKnown < known.length && known[nextKnown] == rank) {
        nextKnown++;
      } else {
        earlier = (earlier + 1) & ((rank - previous - 1) >> 31);
        symbols[count++] = Symbols.of(rank, earlier);
        previous = rank;
      }
    }
    return count;
  }

  private static int three(int[] symbols, int from) {
    return symbols[from]
        | symbols[from + 1] << Symbols.BITS
        | symbols[from + 2] << 2 * Symbols.BITS;
  }

  private static int spareByte(long[] longs, int at) {
    return (int) (longs[at] >>> SPARE_SHIFT | longs[at + 1] >>> SPARE_SHIFT << 4);
  }
}
