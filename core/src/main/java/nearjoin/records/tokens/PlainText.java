package nearjoin.records.tokens;

import static nearjoin.records.tokens.JsonBytes.ONES;
import static nearjoin.records.tokens.JsonBytes.TOP_BITS;

/**
 * Gathers {@linkplain FlatMembers#plain plain} values, and finds the words that {@link
 * WordScanner#scan} would find in them. A loop over characters guesses wrong at the end of every
 * word, so this one works on masks, with a bit for each byte.
 */
final class PlainText {
  static final int CAPACITY = 4096;

  /** Moves the top bits of eight bytes to the top byte. */
  private static final long GATHER = 0x0002040810204081L;

  private final WordScanner words;

  /** The values, each followed by a space. */
  private final byte[] text = new byte[CAPACITY + Long.SIZE];

  private final long[] inWords = new long[CAPACITY / Long.SIZE + 1];
  private final long[] signs = new long[inWords.length];
  private final int[] edges = new int[CAPACITY];
  private int length;

  PlainText(WordScanner words) {
    this.words = words;
  }

  /** The value is shorter than {@link #CAPACITY}. */
  void add(byte[] json, int from, int to) {
    if (length + to - from >= CAPACITY) {
      flush();
    }
    System.arraycopy(json, from, text, length, to - from);
    length += to - from;
    text[length++] = ' ';
  }

  /** Gives the words of the values so far to the scanner. */
  void flush() {
    if (length == 0) {
      return;
    }
    JsonBytes.putEight(text, length, ' ' * ONES);
    int blocks = Math.ceilDiv(length, Long.SIZE);
    for (int block = 0; block < blocks; block++) {
      capitaliseAndClassify(block);
    }
    int edgeCount = 0;
    long wordBefore = 0;
    inWords[blocks] = 0;
    for (int block = 0; block < blocks; block++) {
      long bits = inWords[block];
      long between = (bits << 1 | wordBefore) & (bits >>> 1 | inWords[block + 1] << -1);
      signs[block] = joiners(signs[block] & between, block * Long.SIZE);
      bits |= signs[block];
      edgeCount = listPlaces(bits ^ (bits << 1 | wordBefore), block * Long.SIZE, edgeCount);
      wordBefore = bits >>> -1;
    }
    int firstWord = words.count();
    words.addAll(text, length, edges, edgeCount);
    respellJoined(firstWord, blocks);
    length = 0;
  }

  /** Adding 0x80 - n to an ASCII byte sets its top bit if it is n or more. */
  private void capitaliseAndClassify(int block) {
    long wordBits = 0;
    long signBits = 0;
    for (int at = block * Long.SIZE, end = Math.min(length, at + Long.SIZE);
        at < end;
        at += Long.BYTES) {
      long eight = JsonBytes.eightAt(text, at);
      long small = eight | (' ' * ONES);
      long letters = (small + (0x80 - 'a') * ONES) & ~(small + (0x7f - 'z') * ONES) & TOP_BITS;
      long word =
          letters | ((eight + (0x80 - '0') * ONES) & ~(eight + (0x7f - '9') * ONES) & TOP_BITS);
      long sign = (eight + (0x7f - ' ') * ONES) & ~word & TOP_BITS;
      JsonBytes.putEight(text, at, eight & ~(letters >>> 2));
      wordBits |= ((word * GATHER) >>> 56) << at;
      signBits |= ((sign * GATHER) >>> 56) << at;
    }
    inWords[block] = wordBits;
    signs[block] = signBits;
  }

  private long joiners(long candidates, int base) {
    long joiners = 0;
    for (long left = candidates; left != 0; left &= left - 1) {
      int at = base + JsonBytes.lowestBit(left);
      if (words.joins((char) text[at - 1], (char) text[at], (char) text[at + 1])) {
        joiners |= left & -left;
      }
    }
    return joiners;
  }

  private int listPlaces(long bits, int base, int listed) {
    int[] places = edges;
    int count = listed;
    for (long left = bits; left != 0; left &= left - 1) {
      places[count++] = base + JsonBytes.lowestBit(left);
    }
    return count;
  }

  private void respellJoined(int firstWord, int blocks) {
    int passed = 0;
    int passedTo = 0;
    for (int block = 0; block < blocks; block++) {
      for (long left = signs[block]; left != 0; left &= left - 1) {
        int joiner = block * Long.SIZE + JsonBytes.lowestBit(left);
        if (joiner > passedTo) {
          while (joiner > passedTo) {
            passedTo = edges[2 * passed++ + 1];
          }
          words.respellJoined(firstWord + passed - 1);
        }
      }
    }
  }
}
