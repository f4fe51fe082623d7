package nearjoin.join.signatures.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.List;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.join.shared.PowerSums;
import nearjoin.join.signatures.messages.Answers;
import nearjoin.records.tokens.TokenSet;

/** A token set as verification sees it. An office and an owner get the same answers from it. */
public final class SortedTokens {
  private final byte[][] texts;
  private final long[] hashes;

  private SortedTokens(byte[][] texts) {
    Arrays.sort(texts, Arrays::compare);
    this.texts = texts;
    hashes = new long[texts.length];
    Arrays.setAll(hashes, i -> Hashing.xxh3_64().hashBytesToLong(texts[i]));
  }

  public static SortedTokens of(TokenSet tokens) {
    byte[][] texts = new byte[tokens.size()][];
    Arrays.setAll(texts, tokens::utf8);
    return new SortedTokens(texts);
  }

  static SortedTokens of(List<String> tokens) {
    return new SortedTokens(tokens.stream().map(it -> it.getBytes(UTF_8)).toArray(byte[][]::new));
  }

  public char[] sums(int from, int to) {
    return Arrays.copyOfRange(PowerSums.of(hashes, to), from, to);
  }

  /** The digest is 64 bits of SHA-256, over the tokens that are not roots of the locator. */
  public Answers.Remainder remainder(long name, char[] locator) {
    ByteWriter rest = new ByteWriter();
    int removed = 0;
    for (int i = 0; i < texts.length; i++) {
      if (PowerSums.isRoot(locator, hashes[i])) {
        removed++;
      } else {
        rest.bytes(texts[i]);
      }
    }
    return new Answers.Remainder(name, removed, Hashes.digest(rest.toBytes()));
  }

  int overlap(SortedTokens other) {
    int common = 0;
    for (int i = 0, j = 0; i < texts.length && j < other.texts.length; ) {
      int order = Arrays.compare(texts[i], other.texts[j]);
      common += order == 0 ? 1 : 0;
      i += order <= 0 ? 1 : 0;
      j += order >= 0 ? 1 : 0;
    }
    return common;
  }

  List<String> list() {
    return Arrays.stream(texts).map(text -> new String(text, UTF_8)).toList();
  }
}
