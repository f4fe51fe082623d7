package nearjoin.join.signatures.cell.search;

/**
 * Gives each rank a column of a {@link KeyMatrix}. Ranks may share one, which only makes counts too
 * high. One more column is always empty.
 *
 * @param count a power of two
 * @param words the longs in a column
 */
record Columns(int count, int words) {
  /** A row should have a bit in about so few of the columns. */
  private static final int COLUMNS_PER_RANK = 20;

  /** Moves a rank's repeats to another column, so that one token does not count twice. */
  static final int REPEAT_SHIFT = 181;

  static Columns forLength(int length, int words) {
    return new Columns(
        Math.max(1 << 9, 2 * Integer.highestOneBit(COLUMNS_PER_RANK * length)), words);
  }

  /** Where the column starts, for a rank that follows another in its row. */
  int of(int rank, int previous) {
    return ((rank == previous ? rank + REPEAT_SHIFT : rank) & (count - 1)) * words;
  }

  int empty() {
    return count * words;
  }

  /** No probe reads this one. */
  int unread() {
    return empty() + words;
  }
}
