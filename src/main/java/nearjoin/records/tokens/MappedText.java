package nearjoin.records.tokens;

import java.util.Arrays;

/**
 * Text that is being rewritten. Each char knows the range of the original that it came from, so
 * that a word can be marked where it was written.
 */
final class MappedText {
  private char[] chars;
  private int[] starts;
  private int[] ends;
  private int length;

  MappedText(int capacity) {
    chars = new char[capacity];
    starts = new int[capacity];
    ends = new int[capacity];
  }

  static MappedText of(char[] text, int from, int to) {
    MappedText original = new MappedText(to - from);
    for (int at = from; at < to; at++) {
      original.append(text[at], at, at + 1);
    }
    return original;
  }

  /** Valid up to {@link #length}. */
  char[] chars() {
    return chars;
  }

  int length() {
    return length;
  }

  int sourceStart(int at) {
    return starts[at];
  }

  int sourceEnd(int at) {
    return ends[at];
  }

  void copy(MappedText source, int from, int to) {
    for (int at = from; at < to; at++) {
      append(source.chars[at], source.starts[at], source.ends[at]);
    }
  }

  /** Appends what a range of the source becomes. The range is not empty. */
  void replace(MappedText source, int from, int to, String replacement) {
    for (int i = 0; i < replacement.length(); i++) {
      append(replacement.charAt(i), source.starts[from], source.ends[to - 1]);
    }
    if (replacement.isEmpty() && length > 0) {
      // A dropped accent is still part of its word.
      ends[length - 1] = source.ends[to - 1];
    }
  }

  @Override
  public String toString() {
    return new String(chars, 0, length);
  }

  private void append(char c, int sourceStart, int sourceEnd) {
    if (length == chars.length) {
      int capacity = 2 * length + 8;
      chars = Arrays.copyOf(chars, capacity);
      starts = Arrays.copyOf(starts, capacity);
      ends = Arrays.copyOf(ends, capacity);
    }
    chars[length] = c;
    starts[length] = sourceStart;
    ends[length++] = sourceEnd;
  }
}
