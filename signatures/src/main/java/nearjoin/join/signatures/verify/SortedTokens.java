package nearjoin.join.signatures.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.join.shared.PowerSums;
import nearjoin.join.signatures.messages.Check;
import nearjoin.join.signatures.messages.CheckAnswer;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.records.tokens.TokenSet;

/** A token set as verification sees it. An office and an owner get the same answers from it. */
public final class SortedTokens {
  /** An array's header and padding, its reference and its hash. */
  private static final int TOKEN_HEAP_BYTES = 32;

  private final byte[][] texts;
  private final long[] hashes;

  private SortedTokens(byte[][] texts) {
    Arrays.sort(texts, Arrays::compare);
    this.texts = texts;
    hashes = new long[texts.length];
    Arrays.setAll(hashes, i -> Hashing.xxh3_64().hashBytesToLong(texts[i]));
  }

  /** Those of a record's tokens that a check does not drop. */
  public static SortedTokens kept(TokenSet tokens, Check check, Signer signer) {
    BitSet dropped = signer.tokensOfRanksAt(tokens, check.step(), check.dropped());
    return new SortedTokens(
        IntStream.range(0, tokens.size())
            .filter(i -> !dropped.get(i))
            .mapToObj(tokens::utf8)
            .toArray(byte[][]::new));
  }

  static SortedTokens of(List<String> tokens) {
    return new SortedTokens(tokens.stream().map(it -> it.getBytes(UTF_8)).toArray(byte[][]::new));
  }

  public CheckAnswer answer(Check.Wanted wanted) {
    return switch (wanted) {
      case Check.Sums(int from, int to) ->
          new CheckAnswer(Arrays.copyOfRange(PowerSums.of(hashes, to), from, to), 0, 0);
      case Check.Digest(char[] locator) -> remainder(locator);
      case Check.Confirm confirm -> remainder(confirm.locator());
    };
  }

  /** The digest is 64 bits of SHA-256, over the tokens that are not roots of the locator. */
  private CheckAnswer remainder(char[] locator) {
    ByteWriter rest = new ByteWriter();
    int removed = 0;
    for (int i = 0; i < texts.length; i++) {
      if (PowerSums.isRoot(locator, hashes[i])) {
        removed++;
      } else {
        rest.bytes(texts[i]);
      }
    }
    return new CheckAnswer(new char[0], removed, Hashes.digest(rest.toBytes()));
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

  long heapBytes() {
    return Arrays.stream(texts).mapToLong(text -> TOKEN_HEAP_BYTES + text.length).sum();
  }

  List<String> list() {
    return Arrays.stream(texts).map(text -> new String(text, UTF_8)).toList();
  }
}
