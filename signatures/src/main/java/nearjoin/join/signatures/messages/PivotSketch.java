package nearjoin.join.signatures.messages;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.Optional;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.join.shared.PowerSums;

/**
 * Stands in for a block's pivot, in two bytes for each token in which an office's members may
 * differ from it. The office works out which of its tokens the pivot has, and need not send those.
 *
 * @param size the pivot's number of tokens
 * @param sums its {@link PowerSums}
 */
@SuppressWarnings("ArrayRecordComponent")
public record PivotSketch(int size, char[] sums) {
  /**
   * Names some of the pivot's tokens, to one who has them all.
   *
   * @param sums of those tokens: one for each of the pivot's that is not among them
   * @param digest of those tokens, which shows up a collision in the 16-bit sums
   */
  record Shared(char[] sums, long digest) {
    /** Sorted. Empty if the pivot has no such tokens. */
    Optional<List<String>> among(List<String> pivot) {
      char[] locator = PowerSums.locator(PowerSums.of(hashes(pivot), sums.length), sums);
      return Optional.of(withoutRoots(pivot, locator)).filter(it -> digestOf(it) == digest);
    }
  }

  public static PivotSketch of(List<String> pivot) {
    int count = Math.min(Math.min(PowerSums.MOST, pivot.size()), pivot.size() / 8 + 6);
    return new PivotSketch(pivot.size(), PowerSums.of(hashes(pivot), count));
  }

  /** Those of the tokens that the pivot seems to have, sorted. None if they differ in too many. */
  List<String> sharedWith(List<String> tokens) {
    char[] locator = PowerSums.locator(sums, PowerSums.of(hashes(tokens), sums.length));
    List<String> shared = withoutRoots(tokens, locator);
    int distance = size + tokens.size() - 2 * shared.size();
    return locator.length < sums.length && locator.length == distance && shared.size() <= size
        ? shared
        : List.of();
  }

  Shared name(List<String> shared) {
    return new Shared(PowerSums.of(hashes(shared), size - shared.size()), digestOf(shared));
  }

  private static List<String> withoutRoots(List<String> tokens, char[] locator) {
    return tokens.stream().filter(it -> !PowerSums.isRoot(locator, hash(it))).sorted().toList();
  }

  private static long digestOf(List<String> sorted) {
    ByteWriter text = new ByteWriter();
    return Hashes.digest(text.list(sorted, text::text).toBytes());
  }

  private static long[] hashes(List<String> tokens) {
    return tokens.stream().mapToLong(PivotSketch::hash).toArray();
  }

  private static long hash(String token) {
    return Hashing.xxh3_64().hashBytesToLong(token.getBytes(UTF_8));
  }
}
