package nearjoin.results.query;

import nearjoin.results.OfficeRecords;
import nearjoin.results.RecordTable;

/**
 * Some pairs that one core turns into lines. Their second records lie all over a large table, and
 * each costs several cache misses. In short loops over many pairs, those overlap.
 */
final class PairBatch {
  private static final int CAPACITY = 1024;
  private static final int USUAL_LINE_BYTES = 128;

  private final RecordTable records;
  private final LinePieces pieces;
  private final int[] firsts = new int[CAPACITY];
  private final int[] seconds = new int[CAPACITY];
  private final int[] overlaps = new int[CAPACITY];
  private final int[] unions = new int[CAPACITY];
  private int size;

  /** Stored only so that the compiler keeps the reads that bring the ids into the cache. */
  private final byte[] touched = new byte[CAPACITY];

  PairBatch(RecordTable records, LinePieces pieces) {
    this.records = records;
    this.pieces = pieces;
  }

  /** Returns whether the batch is now full. */
  boolean add(int a, int b, int overlap, int union) {
    firsts[size] = a;
    seconds[size] = b;
    overlaps[size] = overlap;
    unions[size] = union;
    return ++size == CAPACITY;
  }

  Lines format() {
    int[] offices = new int[size];
    int[] idStarts = new int[size];
    int[] idEnds = new int[size];
    for (int pair = 0; pair < size; pair++) {
      offices[pair] = records.officeNumber(seconds[pair]);
    }
    for (int pair = 0; pair < size; pair++) {
      OfficeRecords part = records.part(offices[pair]);
      int place = seconds[pair] - records.start(offices[pair]);
      idStarts[pair] = part.idStart(place);
      idEnds[pair] = part.idStart(place + 1);
    }
    for (int pair = 0; pair < size; pair++) {
      if (idStarts[pair] < idEnds[pair]) {
        byte[] ids = records.part(offices[pair]).idBytes();
        touched[pair] = (byte) (ids[idStarts[pair]] ^ ids[idEnds[pair] - 1]);
      }
    }
    Lines lines = new Lines(size * USUAL_LINE_BYTES);
    for (int pair = 0; pair < size; pair++) {
      pieces.first().append(firsts[pair], lines);
      pieces.second().append(offices[pair], idStarts[pair], idEnds[pair], lines);
      lines.append(pieces.ending(overlaps[pair], unions[pair]));
    }
    return lines;
  }
}
