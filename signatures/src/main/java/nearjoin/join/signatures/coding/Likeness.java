package nearjoin.join.signatures.coding;

import nearjoin.join.signatures.signature.SignatureList;

/** The encoder's guess at the bits saved by coding one signature against another. */
final class Likeness {
  private static final double LOG_2 = Math.log(2);

  /** What the {@link SignatureModel} spends on each rank of the two, beyond the usual. */
  private static final double BITS_IF_SHARED = 0.7;

  private static final double BITS_IF_NOT = 1;

  private final SignatureList list;
  private final float[] bitsByRank;

  /** For each rank of the {@link #marked} signature, what sharing it is worth. Otherwise 0. */
  private final float[] worthByRank;

  private int marked = -1;

  Likeness(SignatureList list) {
    this.list = list;
    char[] ranks = list.ranks();
    int highest = 0;
    for (int index = 0; index < list.count(); index++) {
      highest = Math.max(highest, ranks[list.start(index + 1) - 1]);
    }
    bitsByRank = new float[highest + 1];
    worthByRank = new float[highest + 1];
    for (int at = list.start(list.count()) - 1; at >= 0; at--) {
      bitsByRank[ranks[at]]++;
    }
    for (int rank = 0; rank <= highest; rank++) {
      if (bitsByRank[rank] > 0) {
        double share = Math.min(1, bitsByRank[rank] / (list.count() + 8));
        bitsByRank[rank] = (float) ((1 - share - Math.log(share)) / LOG_2);
      }
    }
  }

  /** A bound on {@link #bitsSaved} from position 0, which spares strangers its slow merge. */
  double mostBitsSaved(int earlier, int later) {
    char[] ranks = list.ranks();
    if (marked != later) {
      for (int at = list.start(Math.max(0, marked)), end = list.start(marked + 1); at < end; at++) {
        worthByRank[ranks[at]] = 0;
      }
      marked = later;
      for (int at = list.start(later), end = list.start(later + 1); at < end; at++) {
        worthByRank[ranks[at]] = bitsByRank[ranks[at]] + (float) (BITS_IF_NOT - BITS_IF_SHARED);
      }
    }
    float worth = 0;
    for (int at = list.start(earlier), end = list.start(earlier + 1); at < end; at++) {
      worth += worthByRank[ranks[at]];
    }
    return worth - BITS_IF_NOT * Math.min(list.length(earlier), list.length(later));
  }

  /** For the part of {@code later} from position {@code from} on. It may be negative. */
  double bitsSaved(int earlier, int later, int from) {
    char[] ranks = list.ranks();
    int a = list.start(earlier);
    int b = list.start(later) + from;
    int endA = list.start(earlier + 1);
    int endB = list.start(later + 1);
    while (from > 0 && a < endA && ranks[a] <= ranks[b - 1]) {
      a++;
    }
    double saved = 0;
    while (a < endA && b < endB) {
      int x = ranks[a];
      int y = ranks[b];
      saved += x == y ? bitsByRank[x] - BITS_IF_SHARED : -BITS_IF_NOT;
      a += x <= y ? 1 : 0;
      b += y <= x ? 1 : 0;
    }
    return saved;
  }
}
