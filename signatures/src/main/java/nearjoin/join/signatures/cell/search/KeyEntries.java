package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * A slice of {@link KeyEntry entries}, in the order of their rows.
 *
 * @param rows the {@link PackedRows#chars} that they refer to, or a copy of some
 */
record KeyEntries(char[] rows, long[] entries, int from, int to) {
  private static final int TOUCHED_ROWS = 256;

  /** The entries of symbol s lie from {@code starts[s]} to {@code starts[s + 1]}. */
  record Sorted(char[] rows, long[] entries, int[] starts) {
    int count(int symbol) {
      return starts[symbol + 1] - starts[symbol];
    }

    KeyEntries of(int symbol) {
      return new KeyEntries(rows, entries, starts[symbol], starts[symbol + 1]);
    }
  }

  record Split(KeyEntries with, KeyEntries without) {}

  int count() {
    return to - from;
  }

  KeyEntries low() {
    return slice(from, (from + to) >>> 1);
  }

  KeyEntries high() {
    return slice((from + to) >>> 1, to);
  }

  /** One of so many equal slices. */
  KeyEntries part(int index, int parts) {
    return slice(
        from + (int) ((long) count() * index / parts),
        from + (int) (count() * (index + 1L) / parts));
  }

  KeyEntries filter(LongPredicate test) {
    long[] kept = Arrays.stream(entries, from, to).filter(test).toArray();
    return new KeyEntries(rows, kept, 0, kept.length);
  }

  /** Tests each entry once, so the property may change meanwhile. */
  Split split(LongPredicate test) {
    LongArrayList with = new LongArrayList();
    LongArrayList without = new LongArrayList();
    for (int i = from; i < to; i++) {
      (test.test(entries[i]) ? with : without).add(entries[i]);
    }
    return new Split(
        new KeyEntries(rows, with.buffer, 0, with.size()),
        new KeyEntries(rows, without.buffer, 0, without.size()));
  }

  KeyEntries slice(int start, int end) {
    return new KeyEntries(rows, entries, start, end);
  }

  /** Copies the rows of some entries side by side, into {@link MatrixMemory}. */
  void gather(int start, int end, int stride, int into) {
    int bits = Integer.numberOfTrailingZeros(stride);
    for (int from = start; from < end; from += TOUCHED_ROWS) {
      int to = Math.min(end, from + TOUCHED_ROWS);
      for (int line = 0; line < stride; line += Symbols.LINE) {
        int at = into + ((from - start) << bits) + line;
        int offset = PackedRows.start(0, stride) + line;
        // Written only so that the compiler keeps the reads.
        MatrixMemory.ROWS[at] = touch(rows, offset, bits, entries, from, to);
        copy(offset, bits, from, to, at);
      }
    }
  }

  /** With so few instructions for each line, the processor fetches many at once. */
  private static char touch(char[] rows, int offset, int bits, long[] entries, int from, int to) {
    int all = 0;
    for (int i = from; i < to; i++) {
      all ^= rows[offset + (KeyEntry.row(entries[i]) << bits)];
    }
    return (char) all;
  }

  private void copy(int offset, int bits, int from, int to, int into) {
    char[] all = rows;
    long[] some = entries;
    for (int i = from, at = into; i < to; i++, at += 1 << bits) {
      int line = offset + (KeyEntry.row(some[i]) << bits);
      Symbols.copyLine(all, line, MatrixMemory.ROWS, at & MatrixMemory.ROW_MASK);
    }
  }

  /** A stable sort, by the symbol that begins at this bit. */
  Sorted sort(int shift, long[] into) {
    int[] starts = new int[Symbols.COUNT + 2];
    tally(entries, from, to, shift, starts);
    Buckets.accumulate(starts);
    place(entries, from, to, shift, starts, into);
    return new Sorted(rows, into, starts);
  }

  private static void tally(long[] entries, int from, int to, int shift, int[] starts) {
    for (int i = from; i < to; i++) {
      starts[((int) entries[i] >>> shift & (Symbols.COUNT - 1)) + 2]++;
    }
  }

  private static void place(
      long[] entries, int from, int to, int shift, int[] starts, long[] into) {
    for (int i = from; i < to; i++) {
      long entry = entries[i];
      into[starts[((int) entry >>> shift & (Symbols.COUNT - 1)) + 1]++] = entry;
    }
  }
}
