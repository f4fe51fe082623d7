package nearjoin.results.blocks;

import java.util.Arrays;
import java.util.List;
import nearjoin.results.RecordTable;
import nearjoin.results.format.Columns;

/**
 * A duplicate cluster whose pairs are computed instead of listed.
 *
 * @param records each member's index in the result's record table, ascending
 */
public record Block(int[] records, TokenSets sets) {
  public int size() {
    return records.length;
  }

  /** The place of a record that the block holds. */
  public int memberOf(int record) {
    return Arrays.binarySearch(records, record);
  }

  public void write(Columns.Writer out, List<String> knownPivot) {
    out.recordSet(records);
    sets.write(out, knownPivot);
  }

  public static Block read(Columns.Reader in, RecordTable table, List<String> knownPivot) {
    int[] records = in.recordSet(table.size());
    return new Block(records, TokenSets.read(in, records.length, knownPivot));
  }
}
