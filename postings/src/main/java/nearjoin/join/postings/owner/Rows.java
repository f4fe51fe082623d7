package nearjoin.join.postings.owner;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.nio.LongBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.filters.Postings;
import nearjoin.join.postings.filters.Sketch;
import nearjoin.join.scratch.MappedFiles;
import nearjoin.join.scratch.Pages;

/**
 * The postings that this run compares, off the heap: by key, then office, then rank. The heap holds
 * only where each list starts.
 *
 * <pre>
 * row: rank, office*64 + isSaved*32 + isNew*16 + level | key, wide place | lead, size | low | high   (5 longs)
 * </pre>
 */
final class Rows implements Postings {
  private static final int ORIGIN = 0;
  private static final int TOKEN = 1;
  private static final int SHAPE = 2;
  private static final int LOW = 3;
  private static final int HIGH = 4;
  private static final int WORDS = 5;
  private static final int LEVEL_MASK = 15;
  private static final int IS_NEW = 16;
  private static final int IS_SAVED = 32;
  private static final int OFFICE_SHIFT = 6;

  /** Pages are buffers, which take far less compiling than a memory segment. */
  private static final int PAGE_BITS = 20;

  private final LongBuffer[] pages;
  private final int[] starts;

  private Rows(LongBuffer[] pages, int[] starts) {
    this.pages = pages;
    this.starts = starts;
  }

  int lists() {
    return starts.length - 1;
  }

  int start(int list) {
    return starts[list];
  }

  int end(int list) {
    return starts[list + 1];
  }

  @Override
  public int office(int row) {
    return (int) get(row, ORIGIN) >>> OFFICE_SHIFT;
  }

  @Override
  public boolean isNew(int row) {
    return (get(row, ORIGIN) & IS_NEW) != 0;
  }

  @Override
  public int lead(int row) {
    return upper(get(row, SHAPE));
  }

  @Override
  public int size(int row) {
    return (int) get(row, SHAPE);
  }

  @Override
  public long low(int row) {
    return get(row, LOW);
  }

  @Override
  public long high(int row) {
    return get(row, HIGH);
  }

  Posting posting(int row) {
    return new Posting(lead(row), size(row), new Sketch(low(row), high(row)));
  }

  boolean isSaved(int row) {
    return (get(row, ORIGIN) & IS_SAVED) != 0;
  }

  int level(int row) {
    return (int) get(row, ORIGIN) & LEVEL_MASK;
  }

  int rank(int row) {
    return upper(get(row, ORIGIN));
  }

  int key(int row) {
    return upper(get(row, TOKEN));
  }

  /** Where in the {@link WideTable} its record's sketch is. */
  int widePlace(int row) {
    return (int) get(row, TOKEN);
  }

  void read(int row, Row into) {
    into.office = office(row);
    into.isNew = isNew(row);
    into.isSaved = isSaved(row);
    into.level = level(row);
    into.lead = lead(row);
    into.size = size(row);
    into.low = get(row, LOW);
    into.high = get(row, HIGH);
    into.widePlace = widePlace(row);
  }

  void setWidePlace(int row, int place) {
    set(row, TOKEN, pair(key(row), place));
  }

  void raise(int row, int level, Posting posting) {
    set(row, ORIGIN, (get(row, ORIGIN) & ~LEVEL_MASK) | level);
    set(row, SHAPE, pair(posting.lead(), posting.size()));
    set(row, LOW, posting.sketch().low());
    set(row, HIGH, posting.sketch().high());
  }

  private long get(int row, int word) {
    return pages[row >>> PAGE_BITS].get(index(row, word));
  }

  private void set(int row, int word, long value) {
    pages[row >>> PAGE_BITS].put(index(row, word), value);
  }

  private static int index(int row, int word) {
    return (row & ((1 << PAGE_BITS) - 1)) * WORDS + word;
  }

  private static long pair(int upper, int lower) {
    return (long) upper << Integer.SIZE | Integer.toUnsignedLong(lower);
  }

  private static int upper(long pair) {
    return (int) (pair >> Integer.SIZE);
  }

  static final class Writer implements AutoCloseable {
    private final Pages room;
    private final List<LongBuffer> pages = new ArrayList<>();
    private final IntArrayList starts = new IntArrayList();
    private int key;
    private int count;

    Writer(MappedFiles files, Path file) throws IOException {
      room = new Pages(files, file, (WORDS * Long.BYTES) << PAGE_BITS);
    }

    void reserve(long rows) throws IOException {
      room.reserve(rows >> PAGE_BITS);
    }

    void startList(int listKey) {
      key = listKey;
      starts.add(count);
    }

    /** Returns the row's number. */
    int add(Row row, int rank) throws IOException {
      int flags = (row.isSaved ? IS_SAVED : 0) | (row.isNew ? IS_NEW : 0);
      if (index(count, 0) == 0) {
        pages.add(room.add().asLongBuffer());
      }
      pages
          .getLast()
          .put(pair(rank, row.office << OFFICE_SHIFT | flags | row.level))
          .put(pair(key, row.widePlace))
          .put(pair(row.lead, row.size))
          .put(row.low)
          .put(row.high);
      count = Math.incrementExact(count);
      return count - 1;
    }

    Rows finish() {
      starts.add(count);
      return new Rows(pages.toArray(LongBuffer[]::new), starts.toArray());
    }

    @Override
    public void close() throws IOException {
      room.close();
    }
  }
}
