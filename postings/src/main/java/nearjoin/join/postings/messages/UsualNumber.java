package nearjoin.join.postings.messages;

import nearjoin.common.codec.NumberModel;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;

/**
 * Follows the leads or sizes of a list. While they keep close together, as those of near-copies do,
 * the next is coded by its distance from their running median.
 */
final class UsualNumber {
  private static final int SCALE = 16;
  private static final int MEMORY = 8;

  private final NumberModel distances = new NumberModel(2, 3);
  private final int mostSpread;
  private int seen;
  private int usual;
  private int spread;

  /** Takes the mean distance up to which numbers count as close. */
  UsualNumber(double close) {
    mostSpread = (int) (close * SCALE);
  }

  void reset() {
    seen = 0;
  }

  boolean isSteady() {
    return seen > 2 && spread <= mostSpread;
  }

  void write(RangeEncoder out, int number) {
    distances.write(out, context(), PostingCode.zigzag(number - usual));
  }

  int read(RangeDecoder in) {
    return usual + PostingCode.unzigzag(distances.read(in, context()));
  }

  void learn(int number) {
    if (seen++ == 0) {
      usual = number;
      spread = mostSpread;
    } else {
      int distance = (int) Math.min(Math.abs((long) number - usual) * SCALE, 4L * mostSpread);
      spread += (distance - spread) / Math.min(seen, MEMORY);
      usual += Integer.compare(number, usual);
    }
  }

  private int context() {
    return 2 * spread <= mostSpread ? 0 : 1;
  }
}
