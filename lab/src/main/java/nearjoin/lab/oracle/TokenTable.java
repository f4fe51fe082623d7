package nearjoin.lab.oracle;

/**
 * Numbers tokens in order of arrival, and counts their records. A token is known by a digest of two
 * longs, and the top bits of the first pick its slot. An entry's four longs lie side by side, so a
 * look-up misses the cache once.
 */
final class TokenTable {
  private static final int FIRST = 0;
  private static final int SECOND = 1;

  /** The token's number plus one, then its records. Zero marks a free slot. */
  private static final int NUMBER_AND_RECORDS = 2;

  /** Boyer and Moore's majority vote: the leading office, then its lead. */
  private static final int VOTE = 3;

  private static final int WIDTH = 4;

  private long[] entries = new long[4 * WIDTH];
  private int size;

  /** Counts records of one office that hold the token, and returns its number. */
  int add(long first, long second, int office, int records) {
    if (4 * size >= 3 * slots()) {
      grow();
    }
    int at = find(entries, first, second);
    if (entries[at + NUMBER_AND_RECORDS] == 0) {
      entries[at + FIRST] = first;
      entries[at + SECOND] = second;
      entries[at + NUMBER_AND_RECORDS] = (long) ++size << Integer.SIZE;
    }
    entries[at + NUMBER_AND_RECORDS] += records;
    entries[at + VOTE] = vote(entries[at + VOTE], office, records);
    return upper(entries[at + NUMBER_AND_RECORDS]) - 1;
  }

  int size() {
    return size;
  }

  int slots() {
    return entries.length / WIDTH;
  }

  long first(int slot) {
    return entries[slot * WIDTH + FIRST];
  }

  long second(int slot) {
    return entries[slot * WIDTH + SECOND];
  }

  int number(int slot) {
    return upper(entries[slot * WIDTH + NUMBER_AND_RECORDS]) - 1;
  }

  /** 0 for a free slot. */
  int records(int slot) {
    return (int) entries[slot * WIDTH + NUMBER_AND_RECORDS];
  }

  /** Grows with the records outside the office that has most. 0 exactly when one has them all. */
  int spread(int slot) {
    return records(slot) - (int) entries[slot * WIDTH + VOTE];
  }

  private static long vote(long vote, int office, int records) {
    if (upper(vote) == office) {
      return vote + records;
    }
    int lead = (int) vote;
    return lead >= records ? vote - records : ((long) office << Integer.SIZE) | (records - lead);
  }

  private void grow() {
    long[] larger = new long[Math.multiplyExact(2, entries.length)];
    for (int slot = 0; slot < slots(); slot++) {
      if (records(slot) > 0) {
        int to = find(larger, first(slot), second(slot));
        System.arraycopy(entries, slot * WIDTH, larger, to, WIDTH);
      }
    }
    entries = larger;
  }

  private static int find(long[] entries, long first, long second) {
    int at = (int) Math.unsignedMultiplyHigh(first, entries.length / WIDTH) * WIDTH;
    while (entries[at + NUMBER_AND_RECORDS] != 0
        && (entries[at + FIRST] != first || entries[at + SECOND] != second)) {
      at = (at + WIDTH) & (entries.length - 1);
    }
    return at;
  }

  private static int upper(long packed) {
    return (int) (packed >>> Integer.SIZE);
  }
}
