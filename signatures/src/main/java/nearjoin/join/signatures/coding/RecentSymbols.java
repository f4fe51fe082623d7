package nearjoin.join.signatures.coding;

import com.carrotsearch.hppc.IntArrayList;

/**
 * The symbols of the last three signatures of a run of look-alikes, ascending and with repeats.
 * Each has a <em>history</em>: a bit for each of the three that had it, the latest lowest.
 */
final class RecentSymbols {
  static final int HISTORY_BITS = 3;
  private static final int HISTORY_MASK = (1 << HISTORY_BITS) - 1;

  private IntArrayList entries = new IntArrayList();
  private IntArrayList spare = new IntArrayList();
  private int depth;

  void clear() {
    entries.elementsCount = 0;
    depth = 0;
  }

  /** How many signatures the histories cover. */
  int depth() {
    return depth;
  }

  int count() {
    return entries.elementsCount;
  }

  int symbol(int index) {
    return entries.buffer[index] >>> HISTORY_BITS;
  }

  int history(int index) {
    return entries.buffer[index] & HISTORY_MASK;
  }

  void add(Symbols signature) {
    spare.elementsCount = 0;
    int old = 0;
    for (int i = 0; i < signature.length(); i++) {
      int symbol = signature.get(i);
      for (; old < count() && symbol(old) < symbol; old++) {
        keep(symbol(old), history(old) << 1);
      }
      keep(symbol, old < count() && symbol(old) == symbol ? history(old++) << 1 | 1 : 1);
    }
    // The signature says nothing of what lies beyond its end, unless it is whole.
    for (; old < count() && signature.length() < signature.size(); old++) {
      keep(symbol(old), history(old));
    }
    IntArrayList replaced = entries;
    entries = spare;
    spare = replaced;
    depth = Math.min(HISTORY_BITS, depth + 1);
  }

  private void keep(int symbol, int history) {
    if ((history & HISTORY_MASK) != 0) {
      spare.add(symbol << HISTORY_BITS | (history & HISTORY_MASK));
    }
  }
}
