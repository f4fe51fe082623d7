package nearjoin.join.signatures.cell;

import com.carrotsearch.hppc.CharArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.Threshold;

/**
 * Pairs of records that just reach the threshold, with their differences where they spoil the most
 * keys. Most have the cell's usual size, so that the join takes keys at all.
 */
final class EdgeSignatures {
  /** Where a record has the tokens that its partner lacks. */
  private enum Placing {
    FIRST,
    EVERY_SECOND,
    EVERY_SECOND_FROM_ONE,
    TWO_OF_THREE,
    AT_THE_SIGNATURES_END,
    ANYWHERE_IN_THE_SIGNATURE
  }

  private final SplittableRandom random;
  private final Threshold threshold;
  private final int usualSize;
  private final int spread;
  private final int resolution;
  private final int margin;
  private final int tiesPercent;

  EdgeSignatures(SplittableRandom random, Threshold threshold, int usualSize, int resolution) {
    this.random = random;
    this.threshold = threshold;
    this.usualSize = usualSize;
    this.resolution = resolution;
    spread = 1 + usualSize / oneOf(3, 8, 100);
    margin = oneOf(3, 3, 4, 8);
    tiesPercent = oneOf(0, 3, 15);
  }

  /** Adds one end of a new pair to each list. */
  void addPair(SignatureList ones, SignatureList others) {
    int size = size();
    int least = Math.ceilDiv(size * threshold.p(), threshold.q());
    int most = size * threshold.q() / threshold.p();
    int otherSize = oneOf(size, least, most, random.nextInt(least, most + 1));
    int overlap = Math.ceilDiv((size + otherSize) * threshold.p(), threshold.p() + threshold.q());
    int[] core = core(overlap, Math.max(size, otherSize));
    sign(withOwnTokens(core, size), ones);
    sign(withOwnTokens(core, otherSize), others);
  }

  /** Now and then very short, or at the most that a key's size or position can hold. */
  private int size() {
    int longestSigned = (64 - margin) * threshold.q() / Math.max(1, threshold.q() - threshold.p());
    return switch (random.nextInt(40)) {
      case 0, 1 -> random.nextInt(1, 12);
      case 2 -> oneOf(512, Math.min(3000, longestSigned)) + random.nextInt(-12, 12);
      default -> usualSize + random.nextInt(spread);
    };
  }

  private int[] core(int count, int size) {
    int ranks = Math.min(Character.MAX_VALUE, Math.max(size, usualSize) * resolution);
    int[] core = random.ints(count, 0, ranks).sorted().toArray();
    for (int i = 1; i < count; i++) {
      core[i] = random.nextInt(100) < tiesPercent ? core[i - 1] : core[i];
    }
    return core;
  }

  private int[] withOwnTokens(int[] core, int size) {
    int[] ranks = Arrays.copyOf(core, size);
    Placing placing = Placing.values()[random.nextInt(Placing.values().length)];
    int listedCore = Math.max(1, length(size) - (size - core.length));
    for (int own = 0; own < size - core.length; own++) {
      int before =
          switch (placing) {
            case FIRST -> 0;
            case EVERY_SECOND -> own;
            case EVERY_SECOND_FROM_ONE -> own + 1;
            case TWO_OF_THREE -> own / 2;
            case AT_THE_SIGNATURES_END -> listedCore - random.nextInt(2);
            case ANYWHERE_IN_THE_SIGNATURE -> random.nextInt(listedCore + 1);
          };
      ranks[core.length + own] = rankBefore(core, Math.min(before, core.length - 1));
    }
    Arrays.sort(ranks);
    return ranks;
  }

  private int rankBefore(int[] core, int index) {
    int low = index == 0 ? 0 : core[index - 1];
    return random.nextInt(100) < tiesPercent
        ? oneOf(low, core[index])
        : random.nextInt(low, core[index] + 1);
  }

  private int length(int size) {
    return Math.min(size, size - Math.ceilDiv(size * threshold.p(), threshold.q()) + 1 + margin);
  }

  private void sign(int[] ranks, SignatureList into) {
    CharArrayList first = new CharArrayList();
    int last = ranks[length(ranks.length) - 1];
    Arrays.stream(ranks).takeWhile(rank -> rank <= last).forEach(rank -> first.add((char) rank));
    into.add(ranks.length, first.buffer, 0, first.size());
  }

  private int oneOf(int... values) {
    return values[random.nextInt(values.length)];
  }
}
