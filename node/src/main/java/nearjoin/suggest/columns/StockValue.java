package nearjoin.suggest.columns;

import java.util.BitSet;
import nearjoin.suggest.columns.Placeholders.Doubt;

/** Where and how one column's sample has a value that looks like a placeholder. */
final class StockValue {
  private final BitSet records = new BitSet();
  private Doubt doubt = Doubt.OFTEN_REAL;
  private int likeAName;

  void add(int record, String written) {
    records.set(record);
    Doubt own = Placeholders.doubtOf(written);
    doubt = own.compareTo(doubt) < 0 ? own : doubt;
    likeAName += isWrittenLikeAName(written) ? 1 : 0;
  }

  /** As "Na" and "McKay" are, but not "NA", "na" or "NaN". */
  static boolean isWrittenLikeAName(String value) {
    return value.length() > 1
        && Character.isUpperCase(value.charAt(0))
        && Character.isLowerCase(value.charAt(value.length() - 1));
  }

  Doubt doubt() {
    return doubt;
  }

  int count() {
    return records.cardinality();
  }

  boolean isIn(int record) {
    return records.get(record);
  }

  long recordsSharedWith(StockValue other) {
    return records.stream().filter(other::isIn).count();
  }

  boolean isMostlyWrittenLikeAName() {
    return 2 * likeAName > count();
  }
}
