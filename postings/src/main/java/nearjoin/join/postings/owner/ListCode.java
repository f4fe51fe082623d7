package nearjoin.join.postings.owner;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.postings.owner.TokenList.Entry;

/**
 * The bytes of a {@link TokenList}.
 *
 * <pre>
 * list:  key gap  entries*4 + hosted*2 + anyBands  [host]  [bands]  entry...
 * entry: office gap  count*4 + anyAdded*2 + anyKnown  [added]  [known]
 * </pre>
 */
final class ListCode {
  private ListCode() {}

  static void write(ByteWriter out, int previousKey, TokenList list) {
    boolean hosted = list.host != TokenList.NO_HOST;
    out.number(list.key - previousKey)
        .number(withFlags(list.size(), hosted, list.bands.length > 0));
    if (hosted) {
      out.number(list.host);
    }
    if (list.bands.length > 0) {
      out.bytes(list.bands);
    }
    int previousOffice = 0;
    for (int i = 0; i < list.size(); i++) {
      Entry entry = list.entry(i);
      out.number(entry.office - previousOffice);
      previousOffice = entry.office;
      out.number(withFlags(entry.count, entry.added > 0, entry.known > 0));
      if (entry.added > 0) {
        out.number(entry.added);
      }
      if (entry.known > 0) {
        out.number(entry.known);
      }
    }
  }

  /** Reads what follows the key gap, which a merge needs before the rest. */
  static void read(ByteReader in, int key, int offices, TokenList list) {
    list.reset(key);
    int shape = in.smallNumber();
    if ((shape & 2) != 0) {
      list.host = in.below(offices);
    }
    if ((shape & 1) != 0) {
      list.bands = in.bytes();
    }
    int office = 0;
    for (int i = 0; i < shape / 4; i++) {
      int gap = in.below(offices - office);
      if (i > 0 && gap == 0) {
        throw ByteReader.malformed("a list that names an office twice");
      }
      office += gap;
      readCounts(in, list.insert(i, office));
    }
  }

  private static void readCounts(ByteReader in, Entry entry) {
    long shape = in.number();
    entry.count = (int) (shape >>> 2);
    if ((shape & 2) != 0) {
      entry.added = in.smallNumber();
    }
    if ((shape & 1) != 0) {
      entry.known = in.smallNumber();
    }
  }

  private static long withFlags(int number, boolean second, boolean first) {
    return number * 4L + (second ? 2 : 0) + (first ? 1 : 0);
  }
}
