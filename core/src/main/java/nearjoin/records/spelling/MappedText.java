package nearjoin.records.spelling;

import java.util.Arrays;

/**
 * Text that is being rewritten. If asked to, it keeps for each char the range of the original that
 * it came from, so that a word can be marked where it was written.
 */
public final class MappedText {
  private static final int[] UNMAPPED = {};

  private final boolean mapped;
  private char[] chars;
  private int[] starts;
  private int[] ends;
  private int length;

  private MappedText(int capacity, boolean mapped) {
    this.mapped = mapped;
    chars = new char[capacity];
    starts = mapped ? new int[capacity] : UNMAPPED;
    ends = mapped ? new int[capacity] : UNMAPPED;
  }

  public static MappedText of(char[] text, int from, int to, boolean mapped) {
    MappedText original = new MappedText(to - from, mapped);
    System.arraycopy(text, from, original.chars, 0, to - from);
    original.length = to - from;
    if (mapped) {
      Arrays.setAll(original.starts, at -> from + at);
      Arrays.setAll(original.ends, at -> from + at + 1);
    }
    return original;
  }

  /** An empty text, to rewrite this one into. */
  public MappedText successor() {
    return new MappedText(length + 16, mapped);
  }

  /** Valid up to {@link #length}. */
  public char[] chars() {
    return chars;
  }

  public int length() {
    return length;
  }

  public int sourceStart(int at) {
    return starts[at];
  }

  public int sourceEnd(int at) {
    return ends[at];
  }

  public void copy(MappedText source, int from, int to) {
    reserve(to - from);
    System.arraycopy(source.chars, from, chars, length, to - from);
    if (mapped) {
      System.arraycopy(source.starts, from, starts, length, to - from);
      System.arraycopy(source.ends, from, ends, length, to - from);
    }
    length += to - from;
  }

  /** Appends what a table has for each char of the source, and returns where it first has 0. */
  public int translate(MappedText source, int from, char[] table) {
    int to = from;
    while (to < source.length && table[source.chars[to]] != 0) {
      to++;
    }
    int start = length;
    copy(source, from, to);
    for (int at = start; at < length; at++) {
      chars[at] = table[chars[at]];
    }
    return to;
  }

  /** Appends what a range of the source becomes. The range is not empty. */
  public void replace(MappedText source, int from, int to, String replacement) {
    reserve(replacement.length());
    int end = length + replacement.length();
    for (int at = length; at < end; at++) {
      chars[at] = replacement.charAt(at - length);
    }
    if (mapped && end > 0) {
      Arrays.fill(starts, length, end, source.starts[from]);
      // A dropped accent is still part of the word before it.
      Arrays.fill(ends, Math.min(length, end - 1), end, source.ends[to - 1]);
    }
    length = end;
  }

  @Override
  public String toString() {
    return new String(chars, 0, length);
  }

  private void reserve(int more) {
    if (length + more > chars.length) {
      int capacity = Math.max(length + more, length + length / 2);
      chars = Arrays.copyOf(chars, capacity);
      starts = mapped ? Arrays.copyOf(starts, capacity) : UNMAPPED;
      ends = mapped ? Arrays.copyOf(ends, capacity) : UNMAPPED;
    }
  }
}
