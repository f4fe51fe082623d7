package nearjoin.join.signatures.plan;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.records.tokens.TokenSet;

/**
 * Finds the part of an identifier that names its office, such as {@code 0107} in the parcel number
 * {@code 0107-012-34-05}. That part is the token's <em>stem</em>.
 *
 * <p>A token's <em>shape</em> is its pattern of letters, digits and separators. For some shapes,
 * the plan names the <em>window</em> of characters that is the stem. No stem is listed, so the plan
 * does not grow with the offices, and serves those that join later.
 */
final class Stems {
  static final int SHAPE_BITS = 16;
  static final int LONGEST_WINDOW = 8;

  /** A window starts at one of a token's first four runs of letters or digits. */
  static final int WINDOWS = 4 * LONGEST_WINDOW;

  static final int NO_WINDOW = -1;
  static final Stems NONE = new Stems(new TreeMap<>());

  private static final int DIGIT = 256;
  private static final int LETTER = 257;
  private static final int OTHER_SCRIPT = 258;
  private static final int RUNS_IN_SHAPE = 7;

  private final SortedMap<Integer, Integer> windowByShape;
  private final IntIntHashMap lookup = new IntIntHashMap();

  Stems(SortedMap<Integer, Integer> windowByShape) {
    this.windowByShape = windowByShape;
    windowByShape.forEach(lookup::put);
  }

  boolean isEmpty() {
    return lookup.isEmpty();
  }

  int window(int shape) {
    return lookup.getOrDefault(shape, NO_WINDOW);
  }

  /** Runs of digits count with their lengths, and runs of letters without. */
  static int shape(TokenSet tokens, int index) {
    long shape = 0;
    int previous = -1;
    int runs = 0;
    for (int at = 0, end = tokens.length(index); at < end; at++) {
      int kind = kind(tokens.byteAt(index, at));
      if (kind != previous && ++runs > RUNS_IN_SHAPE) {
        break;
      }
      shape = kind != previous || kind == DIGIT ? shape * 263 + kind : shape;
      previous = kind;
    }
    return (int) (Hashes.mix(shape) >>> (Long.SIZE - SHAPE_BITS));
  }

  /** The hash of a token's characters in a window, which the token's end may cut short. */
  static long hash(TokenSet tokens, int index, int shape, int window) {
    int end = tokens.length(index);
    int at = startOfRun(tokens, index, window / LONGEST_WINDOW);
    long hash = shape;
    for (int left = window % LONGEST_WINDOW + 1; at < end; at++) {
      byte next = tokens.byteAt(index, at);
      boolean startsCharacter = (next & 0xC0) != 0x80;
      if (startsCharacter && left-- == 0) {
        break;
      }
      hash = hash * 263 + (next & 0xff);
    }
    return Hashes.mix(hash);
  }

  /** Whether the token has as many bytes from the window's start as the window has characters. */
  static boolean fits(TokenSet tokens, int index, int window) {
    int start = startOfRun(tokens, index, window / LONGEST_WINDOW);
    return start + window % LONGEST_WINDOW < tokens.length(index);
  }

  private static int startOfRun(TokenSet tokens, int index, int run) {
    int previous = -1;
    int runsToSkip = run;
    for (int at = 0; at < tokens.length(index); at++) {
      int kind = kind(tokens.byteAt(index, at));
      if (kind != previous && kind >= DIGIT && runsToSkip-- == 0) {
        return at;
      }
      previous = kind;
    }
    return tokens.length(index);
  }

  /** A separator is a kind of its own. */
  private static int kind(byte utf8) {
    if (utf8 >= 'A') {
      return LETTER;
    }
    return utf8 < 0 ? OTHER_SCRIPT : utf8 >= '0' && utf8 <= '9' ? DIGIT : utf8;
  }

  void write(ByteWriter out) {
    out.list(windowByShape.entrySet(), rule -> out.fixed(rule.getKey(), 2).number(rule.getValue()));
  }

  static Stems read(ByteReader in) {
    SortedMap<Integer, Integer> windowByShape = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      windowByShape.put((int) in.fixed(2), in.below(WINDOWS));
    }
    return new Stems(windowByShape);
  }
}
