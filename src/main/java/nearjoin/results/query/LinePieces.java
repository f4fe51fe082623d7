package nearjoin.results.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import nearjoin.results.OfficeRecords;
import nearjoin.results.RecordTable;
import nearjoin.results.Score;

/** The three pieces of a pair's line: its two records and its score. Threads may share it. */
final class LinePieces {
  private static final int REMEMBERED_ENDINGS = 1 << 14;
  private static final int SLOTS_FOR_A_UNION = 128;

  private final RecordTable records;
  private final PairFormat format;
  private final Side first;
  private final Side second;

  /** Entries are immutable, so a race costs only a repeat. */
  private final Ending[] endings = new Ending[REMEMBERED_ENDINGS];

  private record Ending(int overlap, int union, byte[] text) {}

  LinePieces(RecordTable records, PairFormat format) {
    this.records = records;
    this.format = format;
    first = new Side(format.beforeFirstOffice(), format.beforeId('a'));
    second = new Side(format.beforeSecondOffice(), format.beforeId('b'));
  }

  Side first() {
    return first;
  }

  Side second() {
    return second;
  }

  byte[] ending(int overlap, int union) {
    int slot = (union * SLOTS_FOR_A_UNION - overlap) & (REMEMBERED_ENDINGS - 1);
    Ending ending = endings[slot];
    if (ending == null || ending.overlap() != overlap || ending.union() != union) {
      ending = new Ending(overlap, union, format.ending(new Score(overlap, union)).getBytes(UTF_8));
      endings[slot] = ending;
    }
    return ending.text();
  }

  final class Side {
    private final byte[][] beforeIds;

    private Side(String beforeOffice, String afterOffice) {
      beforeIds =
          records.offices().stream()
              .map(office -> (beforeOffice + format.cell(office) + afterOffice).getBytes(UTF_8))
              .toArray(byte[][]::new);
    }

    byte[] of(int record) {
      Lines piece = new Lines(0);
      append(record, piece);
      return piece.toBytes();
    }

    void append(int record, Lines lines) {
      int office = records.officeNumber(record);
      OfficeRecords part = records.part(office);
      int place = record - records.start(office);
      append(office, part.idStart(place), part.idStart(place + 1), lines);
    }

    void append(int office, int idStart, int idEnd, Lines lines) {
      lines.append(beforeIds[office]);
      byte[] ids = records.part(office).idBytes();
      if (format.isOwnCell(ids, idStart, idEnd)) {
        lines.append(ids, idStart, idEnd);
      } else {
        lines.append(format.cell(new String(ids, idStart, idEnd - idStart, UTF_8)).getBytes(UTF_8));
      }
    }
  }
}
