package nearjoin.join.postings.owner;

import java.util.BitSet;
import java.util.stream.Stream;

/** All that an owner knows of one key. A shard has millions, so each pass refills a single one. */
final class TokenList {
  static final int NO_HOST = -1;
  private static final byte[] NO_BANDS = {};

  /** One office's postings of the key: the old ones, then those added in this run. */
  static final class Entry {
    int office;
    int count;
    int added;

    /** The rank of its first posting. */
    int firstRank;

    /** How many of its postings have revealed anything. */
    int known;

    boolean hasOldUnknown() {
      return known < count - added;
    }

    BitSet oldPlaces() {
      BitSet places = new BitSet();
      places.set(0, count - added);
      return places;
    }

    int firstNewRank() {
      return endRank() - added;
    }

    int endRank() {
      return firstRank + count;
    }
  }

  int key;

  /** The office that keeps the others' postings as guests, so that its own can stay at home. */
  int host;

  /** The {@link Bands} of all the entries. */
  byte[] bands = NO_BANDS;

  /** In order of office. Those past the size are spare. */
  private final Entry[] entries;

  private int size;

  TokenList(int mostOffices) {
    entries = Stream.generate(Entry::new).limit(mostOffices).toArray(Entry[]::new);
  }

  void reset(int newKey) {
    key = newKey;
    host = NO_HOST;
    bands = NO_BANDS;
    size = 0;
  }

  int size() {
    return size;
  }

  Entry entry(int index) {
    return entries[index];
  }

  /** Makes an entry with no postings. */
  Entry insert(int index, int office) {
    Entry entry = entries[size];
    if (index < size) {
      System.arraycopy(entries, index, entries, index + 1, size - index);
      entries[index] = entry;
    }
    size++;
    entry.office = office;
    entry.count = 0;
    entry.added = 0;
    entry.known = 0;
    return entry;
  }

  /** Leaves the entry's rows to the caller. */
  void remove(int index) {
    Entry spare = entries[index];
    System.arraycopy(entries, index + 1, entries, index, --size - index);
    entries[size] = spare;
  }

  /** Whether this run could find a new cross-office pair here. */
  boolean isOpen() {
    return size > 1 && !isQuiet();
  }

  boolean isQuiet() {
    for (int i = 0; i < size; i++) {
      if (entries[i].added > 0) {
        return false;
      }
    }
    return true;
  }

  /** Clears the places of the entry's postings that have revealed anything, and returns the set. */
  BitSet keepUnknown(Entry entry, BitSet places) {
    if (entry.known > 0 && !places.isEmpty()) {
      new Bands(bands)
          .takeDownTo(
              Bands.END,
              row -> {
                if (row.office == entry.office) {
                  places.clear(row.place);
                }
              });
    }
    return places;
  }

  /** Numbers the postings, given how many each office has under earlier keys. */
  void assignRanks(int[] nextRank) {
    for (int i = 0; i < size; i++) {
      Entry entry = entries[i];
      entry.firstRank = nextRank[entry.office];
      nextRank[entry.office] = Math.addExact(entry.firstRank, entry.count);
    }
  }
}
