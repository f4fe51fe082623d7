package nearjoin.join.signatures.plan;

import java.util.Comparator;

/** The link and the machine of an office that could own a cell. */
public record OwnerCapacity(
    String office, long linkBitsPerSecond, int cores, long memoryBytes, long diskBytes) {
  public static final Comparator<OwnerCapacity> BEST_FIRST =
      Comparator.comparingLong(OwnerCapacity::linkBitsPerSecond)
          .thenComparingLong(OwnerCapacity::memoryBytes)
          .thenComparingInt(OwnerCapacity::cores)
          .reversed();
}
