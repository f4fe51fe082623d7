package nearjoin.join.signatures.cell.search;

import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;

/** Lends arrays, since fresh memory is slow to touch. Thread-safe. */
final class ArrayPool<A> {
  /** Room for an array's header, so that it fills the collector's regions and spills into none. */
  static final int SPARE = 8;

  private static final int SMALLEST_LENT = 1 << 10;

  private final IntFunction<A> maker;
  private final ToIntFunction<A> lengthOf;
  private final long largeLength;
  private final ConcurrentHashMap<Integer, Queue<A>> free = new ConcurrentHashMap<>();

  /**
   * @param largeLength shorter arrays come in powers of two, which are the easiest to use again.
   *     Longer ones are at most an eighth longer than asked.
   */
  ArrayPool(IntFunction<A> maker, ToIntFunction<A> lengthOf, long largeLength) {
    this.maker = maker;
    this.lengthOf = lengthOf;
    this.largeLength = largeLength;
  }

  /** At least so long, with any content. */
  A borrow(int length) {
    if (length < SMALLEST_LENT) {
      return maker.apply(length);
    }
    long power = Long.highestOneBit(length + SPARE - 1L);
    long step = length < largeLength ? power : power / 8;
    long least = Math.ceilDiv((long) length + SPARE, step) * step;
    for (long rounded = least; rounded <= 2 * power; rounded += step) {
      A array = ofLength((int) (rounded - SPARE)).poll();
      if (array != null) {
        return array;
      }
    }
    return maker.apply((int) (least - SPARE));
  }

  void giveBack(A array) {
    if (lengthOf.applyAsInt(array) >= SMALLEST_LENT) {
      ofLength(lengthOf.applyAsInt(array)).add(array);
    }
  }

  void clear() {
    free.clear();
  }

  private Queue<A> ofLength(int length) {
    return free.computeIfAbsent(length, _ -> new ConcurrentLinkedQueue<>());
  }
}
