package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A copy of one side of a {@link KeyJoin}, in order of size and then of ranks skipped, in which a
 * row is one cache line or two. It has the codes of its first ranks' {@link Symbols}, without those
 * that it has passed and those known to be common. Its last eight chars are its <em>footer</em>:
 * the number of codes and of ranks skipped (1), its size (1), its office (1), the ranks passed (1),
 * its address (2) and its number here (2).
 */
final class PackedRows implements AutoCloseable {
  static final int NARROW = Symbols.LINE;
  static final int WIDE = 2 * Symbols.LINE;
  static final int FOOTER = 8;
  static final int MOST_SYMBOLS = WIDE - FOOTER;

  /** A row that has skipped so many has no partner, if a {@link KeyJoin} takes it. */
  static final int MOST_SKIPPED = MOST_SYMBOLS;

  /** The collector puts a large array at the start of a region, and its header takes 16 bytes. */
  static final int BYTES_TO_LINE = 48;

  final char[] chars;
  final int stride;
  final int count;
  final CommonRanks common;

  private final Rows source;
  private final RankCuts cuts;
  private final int[] leastSkipped;
  private final Workspace workspace;
  private final AtomicLongArray deferred;

  /**
   * @param census of these rows, and perhaps of more
   */
  PackedRows(Rows rows, SizeCensus census, int stride, Workspace workspace) {
    this.stride = stride;
    common = census.common;
    cuts = census.cuts;
    leastSkipped = census.leastSkipped;
    this.workspace = workspace;
    source = rows;
    count = rows.count();
    chars = workspace.chars.borrow(start(count));
    deferred = new AtomicLongArray(Math.ceilDiv(count, Long.SIZE));
    List<Rows> parts = rows.parts();
    int[][] nextRows = new int[parts.size()][];
    workspace.workers.forEach(parts.size(), part -> nextRows[part] = countKinds(parts.get(part)));
    int row = 0;
    for (int size : census.sizes) {
      for (int kind = SizeCensus.kind(size, 0); kind < SizeCensus.kind(size + 1, 0); kind++) {
        for (int[] ofPart : nextRows) {
          int rowsOfKind = ofPart[kind];
          ofPart[kind] = row;
          row += rowsOfKind;
        }
      }
    }
    workspace.workers.forEach(parts.size(), part -> pack(parts.get(part), nextRows[part]));
  }

  int start(int row) {
    return start(row, stride);
  }

  static int start(int row, int stride) {
    return BYTES_TO_LINE / Character.BYTES + row * stride;
  }

  /** Where the footer is, of a row that starts here or in {@link MatrixMemory}. */
  int footer(int start) {
    return start + stride - FOOTER;
  }

  static int symbols(char[] rows, int footer) {
    return rows[footer] & 0xff;
  }

  static int skipped(char[] rows, int footer) {
    return rows[footer] >>> Byte.SIZE;
  }

  static int size(char[] rows, int footer) {
    return rows[footer + 1];
  }

  static int office(char[] rows, int footer) {
    return rows[footer + 2];
  }

  /** Of the whole row, in {@link #data}. */
  static int address(char[] rows, int footer) {
    return rows[footer + 4] | rows[footer + 5] << Character.SIZE;
  }

  static int number(char[] rows, int footer) {
    return rows[footer + 6] | rows[footer + 7] << Character.SIZE;
  }

  char[] data() {
    return source.data();
  }

  /** Leaves a row's pairs with the other side's deferred rows to another search. Thread-safe. */
  void defer(char[] copy, int start) {
    if (!isDeferred(copy, start)) {
      int row = number(copy, footer(start));
      deferred.accumulateAndGet(row >>> 6, 1L << row, (a, b) -> a | b);
    }
  }

  boolean isDeferred(char[] copy, int start) {
    int row = number(copy, footer(start));
    return (deferred.get(row >>> 6) >>> row & 1) != 0;
  }

  Rows deferred() {
    LongArrayList entries = new LongArrayList();
    for (int word = 0; word < deferred.length(); word++) {
      for (long rest = deferred.get(word); rest != 0; rest &= rest - 1) {
        entries.add(sourceEntry(word * Long.SIZE + Long.numberOfTrailingZeros(rest)));
      }
    }
    return sourceRows(entries);
  }

  /** The {@link Row} entry of a row with this number here. */
  long sourceEntry(int row) {
    int footer = footer(start(row));
    return Row.entry(address(chars, footer), chars[footer + 3], 0);
  }

  Rows sourceRows(LongArrayList entries) {
    return source.withEntries(entries.buffer, 0, entries.size());
  }

  @Override
  public void close() {
    workspace.chars.giveBack(chars);
  }

  private int[] countKinds(Rows some) {
    int[] counts = new int[SizeCensus.SIZES * SizeCensus.KINDS];
    for (int i = 0; i < some.count(); i++) {
      int skipped = common.start(some.data(), some.entry(i)) - common.passed();
      counts[SizeCensus.kind(Row.size(some.data(), some.address(i)), skipped)]++;
    }
    return counts;
  }

  private void pack(Rows some, int[] nextRows) {
    char[] unknown = new char[1 + WIDE];
    for (int i = 0; i < some.count(); i++) {
      pack(some.data(), some.entry(i), nextRows, unknown);
    }
  }

  private void pack(char[] data, long entry, int[] nextRows, char[] unknown) {
    int at = Row.address(entry);
    int size = Row.size(data, at);
    int first = common.start(data, entry);
    boolean isPlain = common.count() == common.passed() && common.disregarded().isEmpty();
    int length = cuts.length(data, at);
    int telling =
        isPlain
            ? Math.max(0, length - first)
            : common.tellingRanks(data, at, first, length, unknown);
    int symbols = Math.min(telling, stride - FOOTER);
    char[] into = chars;
    int row = nextRows[SizeCensus.kind(size, first - common.passed())]++;
    int start = start(row);
    Symbols.encode(
        isPlain ? data : unknown, isPlain ? at + first : 1, symbols, stride, into, start);
    int footer = footer(start);
    if (!cuts.equals(RankCuts.NONE)) {
      // The filter allows all probes of a size the skips of the one that has used the fewest.
      int used = Math.min(first - common.passed() - leastSkipped[size], footer - start - symbols);
      Arrays.fill(into, start + symbols, start + symbols + used, Symbols.SKIP);
    }
    into[footer] = (char) (symbols | Math.min(first - common.passed(), MOST_SKIPPED) << Byte.SIZE);
    into[footer + 1] = (char) size;
    into[footer + 2] = (char) Row.office(data, at);
    into[footer + 3] = (char) Row.passed(entry);
    Row.put(into, footer + 4, at);
    Row.put(into, footer + 6, row);
  }
}
