package nearjoin.results.blocks;

import java.util.Arrays;
import nearjoin.results.format.Columns;

/**
 * A duplicate cluster whose pairs are computed instead of listed.
 *
 * @param records each member's index in the table of its graph or segment, ascending
 */
public record Block(int[] records, TokenSets sets) {
  public int size() {
    return records.length;
  }

  /** The place of a record that the block holds. */
  public int memberOf(int record) {
    return Arrays.binarySearch(records, record);
  }

  public void write(Columns.Sink out) {
    out.recordSet(records);
    sets.write(out);
  }

  public static Block read(Columns.Source in, int recordLimit) {
    int[] records = in.recordSet(recordLimit);
    return new Block(records, TokenSets.read(in, records.length));
  }
}
