package nearjoin.records.tokens;

import com.dynatrace.hash4j.hashing.Hasher64;
import java.util.Arrays;

/**
 * Gathers the distinct tokens of one record, as ranges of the scanner's buffer. A hash finds a
 * token's place in the table, but only its bytes say whether it was seen before.
 */
final class TokenCollector {
  private static final int USUAL_CAPACITY = 256;
  private static final int SLOTS_PER_TOKEN = 4;

  private final Hasher64 hasher;
  private final int gramLength;

  private long[] hashes = new long[USUAL_CAPACITY];
  private int[] starts = new int[USUAL_CAPACITY];
  private int[] ends = new int[USUAL_CAPACITY];
  private int size;

  /**
   * Open addressing. A slot holds a token's number, counted over all records so far, and is free if
   * that is below {@link #first}. So a new record need not wipe the table.
   */
  private long[] slots = new long[USUAL_CAPACITY * SLOTS_PER_TOKEN];

  private long first = 1;

  /** A {@code gramLength} of 0 keeps words whole. */
  TokenCollector(Hasher64 hasher, int gramLength) {
    this.hasher = hasher;
    this.gramLength = gramLength;
  }

  void clear() {
    first += size;
    size = 0;
    if (hashes.length > USUAL_CAPACITY) {
      // One huge record must not keep its memory, or push every later one out of the cache.
      resize(USUAL_CAPACITY);
    }
  }

  void word(byte[] utf8, int start, int end) {
    if (gramLength == 0) {
      add(utf8, start, end);
    } else {
      addGrams(utf8, start, end);
    }
  }

  /** It holds until the next {@link #clear}. */
  TokenSet lend(byte[] utf8) {
    return new TokenSet(utf8, starts, ends, hashes, size);
  }

  private void addGrams(byte[] utf8, int start, int end) {
    int gramStart = start;
    int gramEnd = start;
    for (int i = 0; i < gramLength && gramEnd < end; i++) {
      gramEnd = nextCharacter(utf8, gramEnd, end);
    }
    add(utf8, gramStart, gramEnd);
    while (gramEnd < end) {
      gramStart = nextCharacter(utf8, gramStart, end);
      gramEnd = nextCharacter(utf8, gramEnd, end);
      add(utf8, gramStart, gramEnd);
    }
  }

  private static int nextCharacter(byte[] utf8, int at, int end) {
    int next = at + 1;
    while (next < end && (utf8[next] & 0xC0) == 0x80) {
      next++;
    }
    return next;
  }

  private void add(byte[] utf8, int start, int end) {
    if (size == hashes.length) {
      resize(2 * size);
    }
    long hash = hasher.hashBytesToLong(utf8, start, end - start);
    int mask = slots.length - 1;
    int slot = (int) hash & mask;
    for (; slots[slot] >= first; slot = (slot + 1) & mask) {
      int seen = (int) (slots[slot] - first);
      if (hashes[seen] == hash && Arrays.equals(utf8, starts[seen], ends[seen], utf8, start, end)) {
        return;
      }
    }
    hashes[size] = hash;
    starts[size] = start;
    ends[size] = end;
    slots[slot] = first + size++;
  }

  private void resize(int capacity) {
    hashes = Arrays.copyOf(hashes, capacity);
    starts = Arrays.copyOf(starts, capacity);
    ends = Arrays.copyOf(ends, capacity);
    slots = new long[capacity * SLOTS_PER_TOKEN];
    int mask = slots.length - 1;
    for (int token = 0; token < size; token++) {
      int slot = (int) hashes[token] & mask;
      while (slots[slot] >= first) {
        slot = (slot + 1) & mask;
      }
      slots[slot] = first + token;
    }
  }
}
