package nearjoin.join.postings.owner;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.filters.RefinementLevels;

/**
 * One posting on its way between the saved {@link Bands} and the {@link Rows}.
 *
 * <pre>
 * office  place*32 + isWide*16 + level  [wide place]  [size  sketch]
 * </pre>
 */
final class Row {
  private static final int LEVEL_MASK = 15;
  private static final int IS_WIDE = 16;
  private static final int PLACE_SHIFT = 5;

  int office;

  /** Among its office's postings of the key. Unlike a rank, it holds from night to night. */
  int place;

  /** Written since the base run. */
  boolean isNew;

  /** It comes from the saved state, whose entries count it already. */
  boolean isSaved;

  int level;
  int lead;
  int size;
  long low;
  long high;

  /** Where in the {@link WideTable} its record's sketch is. */
  int widePlace = WideTable.NOT_ASKED;

  void set(int newLevel, Posting posting) {
    level = newLevel;
    lead = posting.lead();
    size = posting.size();
    low = posting.sketch().low();
    high = posting.sketch().high();
  }

  /** All but the lead, which its band has. */
  void write(ByteWriter out) {
    boolean isWide = widePlace != WideTable.NOT_ASKED;
    out.number(office).number((long) place << PLACE_SHIFT | (isWide ? IS_WIDE : 0) | level);
    if (isWide) {
      out.number(widePlace);
    }
    if (level >= RefinementLevels.SIZE) {
      out.number(size).fixed(low, lowBytes()).fixed(high, highBytes());
    }
  }

  static Row read(ByteReader in, int lead) {
    Row row = new Row();
    row.isSaved = true;
    row.lead = lead;
    row.office = in.smallNumber();
    long head = in.number();
    row.place = (int) (head >>> PLACE_SHIFT);
    row.level = (int) head & LEVEL_MASK;
    if (head >>> PLACE_SHIFT > Integer.MAX_VALUE || row.level > RefinementLevels.TOP) {
      throw ByteReader.malformed("a posting on no level, or with no rank");
    }
    if ((head & IS_WIDE) != 0) {
      row.widePlace = in.smallNumber();
    }
    if (row.level >= RefinementLevels.SIZE) {
      row.size = in.smallNumber();
      row.low = in.fixed(row.lowBytes());
      row.high = in.fixed(row.highBytes());
    }
    return row;
  }

  private int lowBytes() {
    return Math.min(Long.BYTES, sketchBytes());
  }

  private int highBytes() {
    return sketchBytes() - lowBytes();
  }

  private int sketchBytes() {
    return (RefinementLevels.buckets(level) + Byte.SIZE - 1) / Byte.SIZE;
  }
}
