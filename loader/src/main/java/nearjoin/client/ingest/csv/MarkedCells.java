package nearjoin.client.ingest.csv;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.Columns;

/**
 * What a workbook knows of a row's cells beyond their text. In the sheet's copy, such a cell begins
 * with a noncharacter and a letter for its kind.
 *
 * @param numbers the columns whose decimal mark is known
 * @param doubts by column, why a value cannot be read. That matters only if it is to be loaded
 */
public record MarkedCells(BitSet numbers, Map<Integer, String> doubts) {
  static final MarkedCells NONE = new MarkedCells(new BitSet(), Map.of());

  private static final String MARK = "\uFFFF";

  public static String text(String text) {
    return text.strip().startsWith(MARK) ? MARK + 't' + text : text;
  }

  public static String number(String text) {
    return text.isEmpty() ? text : MARK + 'n' + text;
  }

  public static String doubt(String reason) {
    return MARK + '?' + reason;
  }

  /** Leaves the cells' plain text in the list. */
  static MarkedCells takeFrom(List<String> cells) {
    var marks = new MarkedCells(new BitSet(), new TreeMap<>());
    for (int at = 0; at < cells.size(); at++) {
      String cell = cells.get(at);
      if (cell.startsWith(MARK)) {
        marks.numbers.set(at, cell.charAt(1) == 'n');
        cells.set(at, cell.substring(2));
        if (cell.charAt(1) == '?') {
          marks.doubts.put(at, cells.set(at, "?"));
        }
      }
    }
    return marks;
  }

  /** The row as {@link Columns} takes it. Throws for a doubt in a column that is used. */
  List<?> typed(List<String> cells, Columns columns) {
    doubts.forEach(
        (column, reason) -> {
          if (columns.uses(column)) {
            throw new NearjoinException(ErrorCode.BAD_INPUT, reason);
          }
        });
    if (numbers.isEmpty()) {
      return cells;
    }
    List<Object> row = new ArrayList<>(cells);
    numbers.stream().forEach(at -> row.set(at, new Columns.Numbers(cells.get(at))));
    return row;
  }
}
