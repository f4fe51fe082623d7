package nearjoin.join.signatures.plan;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Groups of hubs of which any two share one. Each new row goes to the hubs of one group, so any two
 * rows meet on some hub, though no row travels to more than three. Each hub gets the same share.
 */
public final class Quorums {
  /** Groups of three can cover no more hubs. A fourth copy would pass a tenth of the data. */
  public static final int MOST_HUBS = 7;

  /**
   * One group.
   *
   * @param weight its part of the rows, against the other groups' weights
   * @param hubs numbered from 0
   */
  public record Quorum(int weight, List<Integer> hubs) {}

  private Quorums() {}

  public static List<Quorum> of(int hubs) {
    return switch (hubs) {
      case 1 -> List.of(group(1, 0));
      case 2 -> List.of(group(1, 0, 1));
      case 3 -> List.of(group(1, 0, 1), group(1, 0, 2), group(1, 1, 2));
      case 4 -> List.of(group(1, 0, 1), group(1, 0, 2), group(1, 0, 3), group(2, 1, 2, 3));
      case 5 ->
          List.of(
              group(1, 0, 1),
              group(1, 0, 2, 3),
              group(1, 0, 2, 4),
              group(1, 0, 3, 4),
              group(1, 1, 2, 3),
              group(1, 1, 2, 4),
              group(1, 1, 3, 4));
      case 6 -> List.of(group(1, 0, 1, 2), group(1, 0, 3, 4), group(1, 1, 3, 5), group(1, 2, 4, 5));
      // The lines of the Fano plane.
      case 7 -> IntStream.range(0, 7).mapToObj(i -> group(1, i, (i + 1) % 7, (i + 3) % 7)).toList();
      default -> throw new IllegalArgumentException("No quorums for " + hubs + " hubs.");
    };
  }

  /** The share of all rows that each of so many hubs holds during a first join. */
  static double shareOfEach(int hubs) {
    List<Quorum> groups = of(hubs);
    double copies = groups.stream().mapToInt(it -> it.weight() * it.hubs().size()).sum();
    return copies / groups.stream().mapToInt(Quorum::weight).sum() / hubs;
  }

  /** How often the head, which is one of the hubs, passes a row on. */
  static double forwards(int hubs) {
    return (hubs - 1) * shareOfEach(hubs);
  }

  private static Quorum group(int weight, Integer... hubs) {
    return new Quorum(weight, List.of(hubs));
  }
}
