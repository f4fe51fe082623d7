package nearjoin.join.postings.order;

/**
 * The key and tier of each listed slot. Every token of every record is looked up here, and the
 * table outgrows a core's cache. So a slot and its value share one cell, and a record's cells are
 * all asked for before any is examined, which lets the processor wait for them side by side.
 */
final class ListedSlots {
  /** The value of a slot that is not listed. */
  static final int NONE = 0;

  private static final int SCATTER = 0x9E3779B9;

  /** Open addressing, at most half full: a slot above its value, or 0 for a free cell. */
  private final long[] cells;

  private final int shift;

  ListedSlots(int mostSlots) {
    shift = Integer.numberOfLeadingZeros(2 * mostSlots + 1);
    cells = new long[1 << (Integer.SIZE - shift)];
  }

  void put(int slot, int value) {
    cells[find(slot)] = (long) slot << Integer.SIZE | value;
  }

  int get(int slot) {
    return (int) cells[find(slot)];
  }

  /** Replaces each slot with its value. */
  void getAll(int[] slots) {
    long[] homes = new long[slots.length];
    for (int i = 0; i < slots.length; i++) {
      homes[i] = cells[home(slots[i])];
    }
    for (int i = 0; i < slots.length; i++) {
      slots[i] = settles(homes[i], slots[i]) ? (int) homes[i] : get(slots[i]);
    }
  }

  private int find(int slot) {
    int at = home(slot);
    while (!settles(cells[at], slot)) {
      at = (at + 1) & (cells.length - 1);
    }
    return at;
  }

  private int home(int slot) {
    return (slot * SCATTER) >>> shift;
  }

  private static boolean settles(long cell, int slot) {
    return (cell >>> Integer.SIZE) == slot || cell == 0;
  }
}
