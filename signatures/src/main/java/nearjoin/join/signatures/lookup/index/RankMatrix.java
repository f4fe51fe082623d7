package nearjoin.join.signatures.lookup.index;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import nearjoin.join.signatures.signature.PairFilter;
import nearjoin.records.tokens.Threshold;

/**
 * Some rows, with a bit for each row and <em>column</em>, which is a range of ranks. A search adds
 * up only its own twenty or so columns, and gives {@link PairFilter} the few rows that have enough.
 *
 * <p>Why none is lost. At given sizes, each signature of a pair in doubt has only so many ranks
 * that the other lacks, up to where the first ends: its skips. A column that only one of them has,
 * up to there, is at least one such rank.
 *
 * <p>Rows are sorted by size, last column and number of columns, so that one bound serves a
 * <em>tile</em> of them. The file is in <em>strips</em>, which fit a core's cache: each column's
 * bits, each row's offset, and for each column and tile the fewest columns that a row has up to
 * there. Safe for many threads.
 */
public final class RankMatrix {
  private static final int ROW_BITS = 22;
  public static final int MOST_ROWS = 1 << ROW_BITS;

  private static final int COLUMNS = 256;
  private static final int COLUMN_BITS = 9;
  private static final int TILE_WORDS = ColumnCounter.TILE_WORDS;
  private static final int TILE_ROWS = TILE_WORDS * Long.SIZE;
  private static final int MOST_STRIP_ROWS = 1 << 15;

  /** Hears of a row in doubt, by its number in the {@link RowFile}. */
  public interface Hits {
    /** Returns whether the search is to go on. */
    boolean add(int row, long id);
  }

  /** The least and the greatest among a tile's rows. */
  private static final class Tile {
    int leastSize = Integer.MAX_VALUE;
    int mostSize;
    int leastLast = COLUMNS;
    int mostLast;
  }

  private final RowFile rows;
  private final byte[] columnOfRank;
  private final Tile[] tiles;
  private final int stripRows;
  private final MemorySegment strips;

  /** It takes 12 bytes of heap for each row while it is built. There must be one at least. */
  public RankMatrix(Path folder, Arena arena, RowFile rows) {
    this.rows = rows;
    int[] offsets = new int[rows.count()];
    long[] holders = new long[Character.MAX_VALUE + 1];
    RowFile.Cursor row = rows.cursor();
    for (int i = 0, at = 0; i < offsets.length; i++) {
      offsets[i] = at;
      at = row.read(at);
      for (int k = 0; k < row.length; k++) {
        holders[row.ranks[k]]++;
      }
    }
    columnOfRank = evenColumns(holders);
    long[] sorted = new long[offsets.length];
    for (int i = 0; i < offsets.length; i++) {
      var _ = row.read(offsets[i]);
      sorted[i] = sortKey(row) << ROW_BITS | i;
    }
    Arrays.sort(sorted);
    tiles = new Tile[Math.ceilDiv(offsets.length, TILE_ROWS)];
    Arrays.setAll(tiles, _ -> new Tile());
    stripRows = Math.min(MOST_STRIP_ROWS, tiles.length * TILE_ROWS);
    IntUnaryOperator offsetAt = at -> offsets[(int) (sorted[at] & (MOST_ROWS - 1))];
    strips = UnnamedFile.of(folder, arena, out -> writeStrips(offsetAt, out));
  }

  public void search(Query query, Hits hits) {
    Search search = new Search(query, hits);
    for (int first = 0; first < rows.count(); first += stripRows) {
      if (!search.strip(first)) {
        return;
      }
    }
  }

  private final class Search {
    private final Query query;
    private final Hits hits;
    private final PairFilter filter;
    private final RowFile.Cursor row = rows.cursor();
    private final int[] own;

    /** For each column, how many of the query's come no later. */
    private final int[] ownUpTo = new int[COLUMNS];

    private final int smallestPartner;
    private final int largestPartner;
    private final ColumnCounter counter;
    private final int[] needs = new int[stripRows / TILE_ROWS];
    private final byte[] fewestUpToOwnEnd = new byte[needs.length];
    private final IntArrayList passed = new IntArrayList();

    Search(Query query, Hits hits) {
      this.query = query;
      this.hits = hits;
      Threshold threshold = query.threshold();
      filter = new PairFilter(threshold);
      for (char rank : query.ranks()) {
        ownUpTo[columnOf(rank)] = 1;
      }
      own = IntStream.range(0, COLUMNS).filter(column -> ownUpTo[column] > 0).toArray();
      for (int column = 1; column < COLUMNS; column++) {
        ownUpTo[column] += ownUpTo[column - 1];
      }
      long size = query.size();
      smallestPartner = (int) Math.ceilDiv(size * threshold.p(), threshold.q());
      largestPartner = Math.clamp(size * threshold.q() / threshold.p(), 0, Integer.MAX_VALUE);
      counter = ColumnCounter.of(own, stripRows / Long.SIZE);
    }

    boolean strip(int firstRow) {
      long start = (long) (firstRow / stripRows) * stripBytes();
      long counts = start + countsStart() + (long) own[own.length - 1] * needs.length;
      MemorySegment.copy(strips, ValueLayout.JAVA_BYTE, counts, fewestUpToOwnEnd, 0, needs.length);
      int columns = openTiles(firstRow / TILE_ROWS);
      if (columns < 0) {
        return true;
      }
      int words = stripRows / Long.SIZE;
      long[] enough = counter.rowsWithEnough(strips.asSlice(start), columns, needs);
      long offsets = start + (long) COLUMNS * words * Long.BYTES;

      passed.elementsCount = 0;
      for (int word = 0; word < words; word++) {
        for (long bits = enough[word];
            bits != 0 && needs[word / TILE_WORDS] >= 0;
            bits &= bits - 1) {
          int at = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
          if (firstRow + at < rows.count()) {
            passed.add(at);
          }
        }
      }
      return testPassed(offsets);
    }

    /** Each short loop has all its cache misses under way at once. */
    private boolean testPassed(long offsets) {
      int[] places = passed.buffer;
      for (int i = 0; i < passed.size(); i++) {
        places[i] = strips.get(ValueLayout.JAVA_INT, offsets + (long) Integer.BYTES * places[i]);
      }
      row.prefetch(places, passed.size());
      for (int i = 0; i < passed.size(); i++) {
        var _ = row.read(passed.get(i));
        if (query.isInDoubtWith(row, filter) && !hits.add(row.number, row.id)) {
          return false;
        }
      }
      return true;
    }

    /** Returns how many of the query's columns the strip needs, or -1 if it has no partner. */
    private int openTiles(int firstTile) {
      int columns = -1;
      for (int i = 0; i < needs.length; i++) {
        needs[i] = -1;
        if (firstTile + i < tiles.length) {
          Tile tile = tiles[firstTile + i];
          int needed = fewestShared(tile, Byte.toUnsignedInt(fewestUpToOwnEnd[i]));
          if (needed <= ownUpTo[tile.mostLast]) {
            needs[i] = needed;
            columns = Math.max(columns, ownUpTo[tile.mostLast]);
          }
        }
      }
      return columns;
    }

    /** The fewest columns that the query shares with a row of the tile that is in doubt. */
    private int fewestShared(Tile tile, int rowColumns) {
      int least = Math.max(tile.leastSize, smallestPartner);
      int most = Math.min(tile.mostSize, largestPartner);
      if (least > most) {
        return Integer.MAX_VALUE;
      }
      int byOwnSkips = ownUpTo[tile.leastLast] - skips(query.size(), least);
      return Math.max(0, Math.max(byOwnSkips, rowColumns - skips(most, query.size())));
    }

    /** It never falls with the record's own size, and never rises with the other's. */
    private int skips(int size, int otherSize) {
      return (int) (((long) filter.greatestDistance(size, otherSize) + size - otherSize) >> 1);
    }
  }

  /** Each column gets about the same share of what the columns before it have left. */
  private static byte[] evenColumns(long[] holders) {
    int ranks = holders.length;
    while (holders[ranks - 1] == 0) {
      ranks--;
    }
    byte[] columns = new byte[ranks];
    long left = Arrays.stream(holders).sum();
    long filled = 0;
    for (int rank = 0, column = 0; rank < ranks; rank++) {
      if (filled > 0
          && column < COLUMNS - 1
          && (filled + holders[rank] / 2) * (COLUMNS - column) > left) {
        left -= filled;
        filled = 0;
        column++;
      }
      filled += holders[rank];
      columns[rank] = (byte) column;
    }
    return columns;
  }

  private int columnOf(int rank) {
    return Byte.toUnsignedInt(columnOfRank[Math.min(rank, columnOfRank.length - 1)]);
  }

  private long sortKey(RowFile.Cursor row) {
    long size = Math.min(row.size, MOST_ROWS - 1);
    return (size << COLUMN_BITS | lastColumnOf(row)) << COLUMN_BITS | columnsOf(row);
  }

  private int lastColumnOf(RowFile.Cursor row) {
    return columnOf(row.ranks[row.length - 1]);
  }

  private int columnsOf(RowFile.Cursor row) {
    int count = 1;
    for (int i = 1; i < row.length; i++) {
      count += columnOfRank[row.ranks[i]] == columnOfRank[row.ranks[i - 1]] ? 0 : 1;
    }
    return count;
  }

  private int stripBytes() {
    return countsStart() + COLUMNS * (stripRows / TILE_ROWS);
  }

  private int countsStart() {
    return stripRows * (COLUMNS / Byte.SIZE + Integer.BYTES);
  }

  private void writeStrips(IntUnaryOperator offsetAt, OutputStream out) throws IOException {
    int words = stripRows / Long.SIZE;
    long[] bits = new long[COLUMNS * words];
    ByteBuffer strip = ByteBuffer.allocate(stripBytes()).order(ByteOrder.nativeOrder());
    RowFile.Cursor row = rows.cursor();
    for (int first = 0; first < rows.count(); first += stripRows) {
      Arrays.fill(bits, 0);
      int[][] latest = new int[stripRows / TILE_ROWS][COLUMNS + 1];
      for (int at = 0; at < Math.min(stripRows, rows.count() - first); at++) {
        int offset = offsetAt.applyAsInt(first + at);
        strip.putInt(Long.BYTES * bits.length + Integer.BYTES * at, offset);
        var _ = row.read(offset);
        for (int i = 0; i < row.length; i++) {
          bits[columnOf(row.ranks[i]) * words + at / Long.SIZE] |= 1L << at;
        }
        Tile tile = tiles[(first + at) / TILE_ROWS];
        tile.leastSize = Math.min(tile.leastSize, row.size);
        tile.mostSize = Math.max(tile.mostSize, row.size);
        tile.leastLast = Math.min(tile.leastLast, lastColumnOf(row));
        tile.mostLast = Math.max(tile.mostLast, lastColumnOf(row));
        noteColumns(row, latest[at / TILE_ROWS]);
      }
      strip.asLongBuffer().put(bits);
      putCounts(latest, strip);
      out.write(strip.array());
    }
  }

  /** Keeps, for each n, the latest column that is any row's nth. Beyond its end, a row has none. */
  private void noteColumns(RowFile.Cursor row, int[] latest) {
    int count = 0;
    for (int i = 0, before = -1; i < row.length; i++) {
      int column = columnOf(row.ranks[i]);
      if (column != before) {
        latest[count] = Math.max(latest[count], column);
        count++;
      }
      before = column;
    }
    latest[count] = COLUMNS;
  }

  private void putCounts(int[][] latest, ByteBuffer strip) {
    for (int tile = 0; tile < latest.length; tile++) {
      for (int column = 0, count = 0; column < COLUMNS; column++) {
        while (count < COLUMNS - 1 && latest[tile][count] <= column) {
          count++;
        }
        strip.put(countsStart() + column * latest.length + tile, (byte) count);
      }
    }
  }
}
