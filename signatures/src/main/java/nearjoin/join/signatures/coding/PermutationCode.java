package nearjoin.join.signatures.coding;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Carries bytes in the order of items. The owner needs no order of signatures, and n distinct ones
 * can be put in n! ways, which is about log2(n/e) free bits for each.
 *
 * <p>The bytes take the place of the random numbers in a Fisher-Yates shuffle of the sorted items.
 * The receiver sorts them too, and replays the shuffle to learn the numbers. Each number is read in
 * truncated binary, so the bytes that fit depend a little on their values.
 */
final class PermutationCode {
  /** {@code order} lists the sorted items' numbers. It holds the first {@code carried} bytes. */
  @SuppressWarnings("ArrayRecordComponent")
  record Shuffle(int[] order, int carried) {}

  private PermutationCode() {}

  static double capacityInBits(int items) {
    return items < 4 ? 0 : items * Math.log(items / Math.E) / Math.log(2);
  }

  static Shuffle shuffle(int items, byte[] bytes) {
    BitSet bits = BitSet.valueOf(bytes);
    int[] order = IntStream.range(0, items).toArray();
    int at = 0;
    for (int choices = items; choices > 1; choices--) {
      int width = width(choices);
      int shortCodes = (2 << width) - choices;
      int choice = 0;
      for (int i = 0; i < width; i++) {
        choice = choice << 1 | (bits.get(at++) ? 1 : 0);
      }
      if (choice >= shortCodes) {
        choice = (choice << 1 | (bits.get(at++) ? 1 : 0)) - shortCodes;
      }
      int chosen = order[choice];
      order[choice] = order[choices - 1];
      order[choices - 1] = chosen;
    }
    return new Shuffle(order, at / Byte.SIZE);
  }

  /** The bytes that an order carries, with zeros for any that were not needed. */
  static byte[] bytesOf(int[] shuffled) {
    int[] order = IntStream.range(0, shuffled.length).toArray();
    int[] placeOf = order.clone();
    BitSet bits = new BitSet();
    int at = 0;
    for (int choices = shuffled.length; choices > 1; choices--) {
      int choice = placeOf[shuffled[choices - 1]];
      order[choice] = order[choices - 1];
      placeOf[order[choice]] = choice;
      int shortCodes = (2 << width(choices)) - choices;
      int code = choice < shortCodes ? choice : choice + shortCodes;
      for (int shift = width(choices) - (choice < shortCodes ? 1 : 0); shift >= 0; shift--) {
        if ((code >>> shift & 1) == 1) {
          bits.set(at);
        }
        at++;
      }
    }
    return Arrays.copyOf(bits.toByteArray(), at / Byte.SIZE);
  }

  private static int width(int choices) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(choices);
  }
}
