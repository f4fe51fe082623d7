package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * A record's distinct tokens, in order of first appearance. Immutable, unless it is {@linkplain
 * Tokeniser#lend lent}. Tokens are distinct by their bytes, so two of them may share a hash.
 */
public final class TokenSet {
  private final byte[] utf8;
  private final int[] starts;
  private final int[] ends;
  private final long[] hashes;
  private final int size;

  TokenSet(byte[] utf8, int[] starts, int[] ends, long[] hashes, int size) {
    this.size = size;
    this.utf8 = utf8;
    this.starts = starts;
    this.ends = ends;
    this.hashes = hashes;
  }

  /** Takes distinct tokens, and the bytes that are added to the end of each. */
  static TokenSet of(List<String> tokens, byte[] tag, Hasher64 hasher) {
    return of(tokens.size(), at -> tokens.get(at).getBytes(UTF_8), tag, hasher);
  }

  private static TokenSet of(int size, IntFunction<byte[]> token, byte[] tag, Hasher64 hasher) {
    byte[][] plain = new byte[size][];
    long bytes = 0;
    for (int at = 0; at < size; at++) {
      plain[at] = token.apply(at);
      bytes += plain[at].length + tag.length;
    }
    var text = ByteBuffer.allocate(Math.toIntExact(bytes));
    var tagged = new TokenSet(text.array(), new int[size], new int[size], new long[size], size);
    for (int at = 0; at < size; at++) {
      tagged.starts[at] = text.position();
      tagged.ends[at] = text.put(plain[at]).put(tag).position();
      tagged.hashes[at] = hasher.hashBytesToLong(tagged.utf8, tagged.starts[at], tagged.length(at));
    }
    return tagged;
  }

  /** One that no tokeniser will overwrite. */
  TokenSet copy() {
    int textBytes = 0;
    for (int at = 0; at < size; at++) {
      textBytes = Math.max(textBytes, ends[at]);
    }
    return new TokenSet(
        Arrays.copyOf(utf8, textBytes),
        Arrays.copyOf(starts, size),
        Arrays.copyOf(ends, size),
        Arrays.copyOf(hashes, size),
        size);
  }

  public int size() {
    return size;
  }

  /** The same as {@code Tokeniser.hash(token(index))}. */
  public long hash(int index) {
    return hashes[index];
  }

  public String token(int index) {
    return new String(utf8, starts[index], ends[index] - starts[index], UTF_8);
  }

  public byte[] utf8(int index) {
    return Arrays.copyOfRange(utf8, starts[index], ends[index]);
  }

  /** In bytes of UTF-8. */
  public int length(int index) {
    return ends[index] - starts[index];
  }

  /** Of all tokens, in bytes of UTF-8. */
  public long textBytes() {
    return IntStream.range(0, size()).mapToLong(this::length).sum();
  }

  public byte byteAt(int index, int offset) {
    return utf8[starts[index] + offset];
  }

  /** The same tokens, each with these bytes added to its end. */
  TokenSet endingIn(byte[] tag, Hasher64 hasher) {
    return of(size(), this::utf8, tag, hasher);
  }

  public List<String> tokens() {
    return IntStream.range(0, size()).mapToObj(this::token).toList();
  }
}
