package nearjoin.join.postings.order;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;
import nearjoin.common.codec.CountedKeys;

/** How often the samples use each slot: in the office that uses it most, and in all the others. */
final class SlotUsage {
  private final IntIntHashMap totals = new IntIntHashMap();
  private final IntIntHashMap atHome = new IntIntHashMap();

  void add(CountedKeys.Reader office) {
    while (office.next()) {
      totals.addTo(office.key(), office.count());
      atHome.put(office.key(), Math.max(office.count(), atHome.get(office.key())));
    }
  }

  int[] slots() {
    int[] slots = totals.keys().toArray();
    Arrays.sort(slots);
    return slots;
  }

  int abroad(int slot) {
    return totals.get(slot) - atHome.get(slot);
  }

  /** The uses at home, if there are this many for each one abroad, and otherwise 0. */
  int local(int slot, int homeToAbroad) {
    return atHome.get(slot) / homeToAbroad >= abroad(slot) ? atHome.get(slot) : 0;
  }

  /** How many of an office's slots no sample has hit a second time. */
  int singles(CountedKeys.Reader office) {
    int singles = 0;
    while (office.next()) {
      singles += totals.get(office.key()) == 1 ? 1 : 0;
    }
    return singles;
  }
}
