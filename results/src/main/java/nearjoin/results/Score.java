package nearjoin.results;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** How alike two token sets are: the sizes of their intersection and of their union. */
public record Score(int overlap, int union) implements Comparable<Score> {
  public static final int DECIMALS = 4;

  /** The Jaccard similarity in whole percent, rounded down. */
  public static int percent(int overlap, int union) {
    return (int) (100L * overlap / union);
  }

  /** The Jaccard similarity with four decimals. */
  public BigDecimal jaccard() {
    return BigDecimal.valueOf(overlap)
        .divide(BigDecimal.valueOf(union), DECIMALS, RoundingMode.HALF_EVEN);
  }

  @Override
  public int compareTo(Score other) {
    return Long.compare((long) overlap * other.union, (long) other.overlap * union);
  }
}
