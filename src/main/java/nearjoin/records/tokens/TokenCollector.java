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

  private static final int BATCH = 128;

  private final long[] batchHashes = new long[BATCH];
  private final int[] byLength = new int[3 * BATCH];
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

  /** Adds the scanner's words from one number up to another. */
  void words(byte[] utf8, WordScanner words, int from, int to) {
    if (gramLength == 0) {
      for (int at = from; at < to; at += BATCH) {
        addWhole(utf8, words.ranges(), at, Math.min(BATCH, to - at));
      }
    } else {
      for (int word = from; word < to; word++) {
        addGrams(utf8, words.start(word), words.end(word));
      }
    }
  }

  TokenSet toSet(byte[] utf8) {
    return new TokenSet(
        utf8, Arrays.copyOf(starts, size), Arrays.copyOf(ends, size), Arrays.copyOf(hashes, size));
  }

  private void addWhole(byte[] utf8, int[] ranges, int from, int count) {
    hashByLength(utf8, ranges, from, count);
    for (int word = 0; word < count; word++) {
      add(utf8, ranges[2 * (from + word)], ranges[2 * (from + word) + 1], batchHashes[word]);
    }
  }

  /**
   * The hash has one way for up to 3 bytes, one for up to 8, and others. The processor cannot guess
   * which comes next in a text, so words that take the same are hashed together.
   */
  private void hashByLength(byte[] utf8, int[] ranges, int from, int count) {
    int[] sorted = byLength;
    int shortEnd = 0;
    int middleEnd = BATCH;
    int longEnd = 2 * BATCH;
    for (int word = from; word < from + count; word++) {
      int length = ranges[2 * word + 1] - ranges[2 * word];
      int isShort = (length - 4) >>> -1;
      int isLong = (8 - length) >>> -1;
      sorted[shortEnd] = word;
      sorted[middleEnd] = word;
      sorted[longEnd] = word;
      shortEnd += isShort;
      middleEnd += 1 - isShort - isLong;
      longEnd += isLong;
    }
    hash(utf8, ranges, from, 0, shortEnd);
    hash(utf8, ranges, from, BATCH, middleEnd);
    hash(utf8, ranges, from, 2 * BATCH, longEnd);
  }

  private void hash(byte[] utf8, int[] ranges, int firstWord, int from, int to) {
    for (int at = from; at < to; at++) {
      int word = byLength[at];
      int start = ranges[2 * word];
      batchHashes[word - firstWord] = hasher.hashBytesToLong(utf8, start, ranges[2 * word + 1] - start);
    }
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
    add(utf8, start, end, hasher.hashBytesToLong(utf8, start, end - start));
  }

  private void add(byte[] utf8, int start, int end, long hash) {
    if (size == hashes.length) {
      resize(2 * size);
    }
    int mask = slots.length - 1;
    int slot = (int) hash & mask;
    for (; slots[slot] >= first; slot = (slot + 1) & mask) {
      int seen = (int) (slots[slot] - first);
      if (hashes[seen] == hash && isToken(seen, utf8, start, end)) {
        return;
      }
    }
    hashes[size] = hash;
    starts[size] = start;
    ends[size] = end;
    slots[slot] = first + size++;
  }

  private boolean isToken(int token, byte[] utf8, int start, int end) {
    int length = end - start;
    if (length > Long.BYTES || ends[token] - starts[token] != length) {
      return Arrays.equals(utf8, starts[token], ends[token], utf8, start, end);
    }
    long differing = JsonBytes.eightAt(utf8, start) ^ JsonBytes.eightAt(utf8, starts[token]);
    return differing << (Long.SIZE - Byte.SIZE * length) == 0;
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
