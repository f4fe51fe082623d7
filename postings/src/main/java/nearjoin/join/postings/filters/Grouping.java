package nearjoin.join.postings.filters;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.procedures.IntIntProcedure;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Covers every unrefuted pair of a list with pairs and groups, in output linear in the list.
 *
 * <p>A member with few unrefuted neighbours lists them. The other members are <em>crowded</em>, and
 * each connected set of them is one group. So an unrefuted pair either has an end that lists it, or
 * joins two crowded members, which then share a group. A cluster of 50,000 near-copies is one group
 * found in about 50,000 steps, and a long chain stays a list of pairs.
 */
public final class Grouping {
  /** About where verifying a record's pairs one by one costs more than shipping it to a block. */
  private static final int CROWD = 10;

  private final PostingList list;
  private final IntArrayList[] neighbours;

  public Grouping(PostingList list) {
    this.list = list;
    IntStream members = IntStream.range(0, list.size());
    this.neighbours =
        (list.size() > CROWD ? members.parallel() : members)
            .mapToObj(this::firstNeighbours)
            .toArray(IntArrayList[]::new);
  }

  /** The cross-office pairs with a new member, that no group is sure to hold, as handles. */
  public void forEachPair(IntIntProcedure consumer) {
    for (int x = 0; x < list.size(); x++) {
      for (int i = 0; !isCrowded(x) && i < neighbours[x].size(); i++) {
        int y = neighbours[x].get(i);
        if ((x < y || isCrowded(y)) && list.couldBeNewPair(x, y)) {
          consumer.apply(list.handle(x), list.handle(y));
        }
      }
    }
  }

  public void forEachGroup(Consumer<int[]> consumer) {
    int[] crowded = IntStream.range(0, list.size()).filter(this::isCrowded).toArray();
    for (int start = 0; start < crowded.length; ) {
      int end = gatherConnected(crowded, start);
      if (end - start > 1) {
        consumer.accept(Arrays.stream(crowded, start, end).map(list::handle).toArray());
      }
      start = end;
    }
  }

  /** Moves all that is connected to the member at {@code start} up to it, and returns the end. */
  private int gatherConnected(int[] crowded, int start) {
    int end = start + 1;
    for (int reached = start; reached < end; reached++) {
      Tail tail = list.tail(crowded[reached]);
      for (int other = end; other < crowded.length; other++) {
        if (list.unrefuted(tail, crowded[other])) {
          int joined = crowded[other];
          crowded[other] = crowded[end];
          crowded[end++] = joined;
        }
      }
    }
    return end;
  }

  private IntArrayList firstNeighbours(int x) {
    IntArrayList found = new IntArrayList();
    list.anyUnrefuted(
        list.tail(x),
        y -> {
          if (y != x) {
            found.add(y);
          }
          return found.size() == CROWD;
        });
    return found;
  }

  private boolean isCrowded(int x) {
    return neighbours[x].size() == CROWD;
  }
}
