package nearjoin.join.signatures.plan;

import com.carrotsearch.hppc.IntHashSet;
import java.util.Arrays;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import org.jspecify.annotations.Nullable;

/**
 * The words that amendments have moved late in a plan's order. With the plan, they make the order
 * under which a record is signed. Immutable.
 *
 * <p>A <em>word</em> is the first 24 bits of a token's hash. Other tokens with those bits move with
 * it, at every office alike.
 */
public final class MovedWords {
  public static final int WORD_BITS = 24;

  /** So many move one other token in 256 along. */
  public static final int MOST = 1 << 16;

  public static final MovedWords NONE = new MovedWords(new int[0]);

  private final int[] words;
  private final IntHashSet lookup;
  private final long digest;

  private MovedWords(int[] ascending) {
    words = ascending;
    lookup = IntHashSet.from(words);
    digest = words.length == 0 ? 0 : Hashes.digest(write(new ByteWriter()).toBytes());
  }

  public static int wordOf(long tokenHash) {
    return (int) (tokenHash >>> (Long.SIZE - WORD_BITS));
  }

  public MovedWords and(IntStream more) {
    int[] added = more.filter(word -> !contains(word)).distinct().toArray();
    return added.length == 0
        ? this
        : new MovedWords(
            IntStream.concat(Arrays.stream(words), Arrays.stream(added)).sorted().toArray());
  }

  public boolean contains(int word) {
    return lookup.contains(word);
  }

  public int count() {
    return words.length;
  }

  /** Names the order, among those of one plan. It is 0 for the plan's own. */
  public long digest() {
    return digest;
  }

  /** Ascending. A record that has none of them has the same signatures under both orders. */
  public int[] differenceFrom(MovedWords other) {
    return IntStream.concat(Arrays.stream(words), Arrays.stream(other.words))
        .filter(word -> contains(word) != other.contains(word))
        .sorted()
        .toArray();
  }

  public ByteWriter write(ByteWriter out) {
    return writeWords(out, words);
  }

  public static MovedWords read(ByteReader in) {
    return NONE.and(Arrays.stream(readWords(in)));
  }

  public static ByteWriter writeWords(ByteWriter out, int[] words) {
    out.number(words.length);
    Arrays.stream(words).forEach(word -> out.fixed(word, WORD_BITS / Byte.SIZE));
    return out;
  }

  public static int[] readWords(ByteReader in) {
    int[] words = new int[in.count()];
    Arrays.setAll(words, _ -> (int) in.fixed(WORD_BITS / Byte.SIZE));
    return words;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof MovedWords that && Arrays.equals(words, that.words);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(words);
  }
}
