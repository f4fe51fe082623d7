package nearjoin.join.signatures.cell.search;

import java.util.List;

/** Memory that rows are read into, from any thread. */
final class BlockBuffer {
  private final char[] data;
  private final long[] entries;
  private final int firstChar;
  private final int firstEntry;
  private int endChar;
  private int endEntry;

  BlockBuffer(long chars, int rows) {
    this(new char[Math.toIntExact(chars + BlockReader.PADDING)], new long[rows], 0, 0);
  }

  private BlockBuffer(char[] data, long[] entries, int firstChar, int firstEntry) {
    this.data = data;
    this.entries = entries;
    this.firstChar = firstChar;
    this.firstEntry = firstEntry;
    endChar = firstChar;
    endEntry = firstEntry;
  }

  static BlockBuffer forAnyOf(List<Block> blocks) {
    return new BlockBuffer(
        blocks.stream().mapToLong(Block::chars).max().orElse(0),
        blocks.stream().mapToInt(Block::rows).max().orElse(0));
  }

  /** An empty one in the same memory, behind the room for so many chars and rows. */
  BlockBuffer behind(long chars, int rows) {
    return new BlockBuffer(data, entries, Math.toIntExact(firstChar + chars), firstEntry + rows);
  }

  boolean hasRoomFor(long chars, long rows) {
    return firstChar + chars + BlockReader.PADDING <= data.length
        && firstEntry + rows <= entries.length;
  }

  /** Replaces its rows. Neighbours are of like sizes, which spares a scan many of their pairs. */
  Rows load(Block block, BlockReader reader) {
    endChar = firstChar;
    endEntry = firstEntry;
    reader.read(block, some -> add(bySize(some)));
    return rows();
  }

  private static Rows bySize(Rows rows) {
    int[] starts = new int[SizeCensus.SIZES + 1];
    for (int i = 0; i < rows.count(); i++) {
      starts[sizeOf(rows, i) + 1]++;
    }
    Buckets.accumulate(starts);
    long[] sorted = new long[rows.count()];
    for (int i = 0; i < rows.count(); i++) {
      sorted[starts[sizeOf(rows, i)]++] = rows.entry(i);
    }
    return rows.withEntries(sorted, 0, sorted.length);
  }

  private static int sizeOf(Rows rows, int index) {
    return Math.min(Row.size(rows.data(), rows.address(index)), SizeCensus.SIZES - 1);
  }

  Rows rows() {
    return new Rows(data, entries, firstEntry, endEntry, 0);
  }

  void add(Rows rows) {
    char[] source = rows.data();
    int total = rows.chars();
    int at;
    int entry;
    synchronized (this) {
      at = endChar;
      entry = endEntry;
      endChar += total;
      endEntry += rows.count();
    }
    for (int i = 0; i < rows.count(); i++) {
      int chars = Row.HEADER + Row.length(source, rows.address(i));
      System.arraycopy(source, rows.address(i) - Row.HEADER, data, at, chars);
      entries[entry + i] = Row.entry(at + Row.HEADER, 0, 0);
      at += chars;
    }
  }
}
