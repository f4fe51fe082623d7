package nearjoin.results.legacy;

import nearjoin.records.tokens.Threshold;
import nearjoin.results.PairTable;
import nearjoin.results.RecordTable;
import nearjoin.results.format.Columns;
import nearjoin.results.format.Columns.Name;

/**
 * A {@link PairTable} as releases up to 0.3.0 stored it. A pair's first record is a gap from the
 * last first one. Its second is a gap from the last second one if both share their first, and else
 * from its first.
 */
final class PairColumns {
  private PairColumns() {}

  static PairTable read(Columns.Reader in, RecordTable records, Threshold threshold) {
    PairTable.Builder read = new PairTable.Builder();
    int a = 0;
    int b = 0;
    for (int left = in.countOf(Name.UNIONS); left > 0; left--) {
      int step = in.column(Name.FIRST_RECORDS).below(records.size() - a);
      a += step;
      b = step == 0 ? b : a;
      b += in.column(Name.SECOND_RECORDS).below(records.size() - b);
      int union = in.column(Name.UNIONS).smallNumber();
      read.accept(a, b, union - in.column(Name.DISTANCES).below(union), union);
    }
    PairTable table = read.build();
    table.requireMatches(records, threshold);
    return table;
  }
}
