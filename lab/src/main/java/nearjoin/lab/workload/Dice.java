package nearjoin.lab.workload;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.SplittableRandom;

/** Random draws that depend only on the seed and on the name of the thing being drawn. */
final class Dice {
  private static final Hasher64 HASH = Hashing.komihash5_0();

  private final SplittableRandom random;

  private Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  /** The dice for one subject, such as ("parcel", office, number). */
  static Dice of(long seed, String subject, int first, int second) {
    long place = (long) first << Integer.SIZE | second;
    return new Dice(HASH.hashLongLongLongToLong(seed, subject.hashCode(), place));
  }

  double unit() {
    return random.nextDouble();
  }

  boolean chance(double probability) {
    return unit() < probability;
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  /** Both ends are included. */
  int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  <T> T pick(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  /** A rank k below the size, with probability proportional to 1 / (k + flat). */
  int zipf(int size, double flat) {
    double rank = flat * (StrictMath.exp(unit() * StrictMath.log(1 + size / flat)) - 1);
    return Math.min(size - 1, (int) rank);
  }
}
