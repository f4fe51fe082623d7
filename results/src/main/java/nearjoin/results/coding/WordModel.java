package nearjoin.results.coding;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.MixingCoder;
import nearjoin.common.codec.MixingCoder.Field;

/** Codes short texts, each given one that it may resemble, such as the token that it replaces. */
public final class WordModel {
  private static final int ABSENT = -1;

  private final MixingCoder coder;
  private final ByteWriter word = new ByteWriter();

  public WordModel(MixingCoder coder) {
    this.coder = coder;
  }

  /** Each is given the one before, which helps most if they are sorted. A reader gives any list. */
  public List<String> code(List<String> given) {
    List<String> words = new ArrayList<>();
    for (int left = coder.field(Fields.COUNT).count(given.size()); left > 0; left--) {
      String truth = coder.isWriter() ? given.get(words.size()) : "";
      words.add(code(truth, words.isEmpty() ? "" : words.getLast(), true));
    }
    return words;
  }

  /** A reader gives any text as the first. */
  public String code(String given, String similar) {
    return code(given, similar, false);
  }

  private String code(String given, String similar, boolean inList) {
    byte[] truth = given.getBytes(UTF_8);
    byte[] other = similar.getBytes(UTF_8);
    word.clear();
    long prefix = 0;
    int recent = 0;
    int matches = inList ? 3 : 2;
    // The place in the other text, which a letter too many or too few shifts.
    int aligned = 0;
    for (int at = 0; ; at++) {
      int guess = byteOf(other, aligned);
      int state = (matches & 0xf) << 1 | (inList ? 1 : 0);
      predict(Fields.WORD_ENDS, prefix, recent, similar, guess, state);
      if (coder.given(at, other.length, state).bit(at == truth.length)) {
        String coded = new String(word.toBytes(), UTF_8);
        // A writer keeps a block's words, and must not hold each twice.
        return coded.equals(given) ? given : coded;
      }
      predict(Fields.WORD_BYTE, prefix, recent, similar, guess, state);
      int next = coder.given(recent & 0xffffff).oneByte(byteOf(truth, at) & 0xff);
      word.oneByte(next);
      prefix = (prefix + next + 1) * 0x9E3779B97F4A7C15L;
      recent = recent << Byte.SIZE | next;
      matches = matches << 1 | (next == guess ? 1 : 0);
      if (next != guess && next == byteOf(other, aligned + 1)) {
        aligned++;
      } else if (next != guess && next == byteOf(other, aligned - 1)) {
        aligned--;
      }
      aligned++;
    }
  }

  private void predict(Field field, long prefix, int recent, String similar, int guess, int state) {
    coder.field(field).given(recent & 0xff).given(recent & 0xffff).given(prefix);
    coder.given(prefix, similar.hashCode()).given(guess, state);
  }

  private static int byteOf(byte[] text, int at) {
    return at >= 0 && at < text.length ? text[at] & 0xff : ABSENT;
  }
}
