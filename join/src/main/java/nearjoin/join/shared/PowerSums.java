package nearjoin.join.shared;

import java.util.Arrays;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * Finds what two sets differ in, from two bytes for each difference allowed (a BCH syndrome, as in
 * PinSketch). A token is a non-zero element of GF(2^16), and a set is summed up by the odd powers
 * of its elements. Common tokens cancel when two such sums are added.
 */
public final class PowerSums {
  /** Decoding takes the square of this, and in sets so large 16-bit tokens begin to collide. */
  public static final int MOST = 128;

  private static final int ORDER = (1 << 16) - 1;
  private static final int PRIMITIVE_POLYNOMIAL = 0x1100b;
  private static final char[] POWER = powers();
  private static final char[] LOGARITHM = logarithms(POWER);

  private PowerSums() {}

  /** The sums of the first, third, fifth and further powers of the tokens. */
  public static char[] of(long[] tokenHashes, int count) {
    char[] sums = new char[count];
    for (long hash : tokenHashes) {
      int exponent = exponentOf(hash);
      int step = add(exponent, exponent);
      for (int i = 0; i < count; i++, exponent = add(exponent, step)) {
        sums[i] ^= POWER[exponent];
      }
    }
    return sums;
  }

  /**
   * The shortest recurrence that explains the difference of two sets (Berlekamp-Massey), without
   * its leading 1. Any d differing tokens give a recurrence of length d, so its length is a lower
   * bound on the distance. If the sums outnumber the differences, those are its roots.
   */
  public static char[] locator(char[] sums, char[] otherSums) {
    char[] powers = allPowers(sums, otherSums);
    char[] current = new char[powers.length + 1];
    current[0] = 1;
    char[] previous = current.clone();
    char previousMiss = 1;
    int length = 0;
    int shift = 1;
    for (int n = 0; n < powers.length; n++, shift++) {
      char miss = 0;
      for (int i = 0; i <= length; i++) {
        miss ^= multiply(current[i], powers[n - i]);
      }
      if (miss != 0) {
        char[] before = current.clone();
        char scale = POWER[(LOGARITHM[miss] + ORDER - LOGARITHM[previousMiss]) % ORDER];
        for (int i = shift; i < current.length; i++) {
          current[i] ^= multiply(scale, previous[i - shift]);
        }
        if (2 * length <= n) {
          length = n + 1 - length;
          previous = before;
          previousMiss = miss;
          shift = 0;
        }
      }
    }
    return Arrays.copyOfRange(current, 1, length + 1);
  }

  /** Term by term, since under Horner's rule each look-up in the tables waits for the last. */
  public static boolean isRoot(char[] locator, long tokenHash) {
    int step = exponentOf(tokenHash);
    int exponent = 0;
    int value = 0;
    for (int i = locator.length - 1; i >= 0; i--, exponent = add(exponent, step)) {
      value ^= locator[i] == 0 ? 0 : POWER[add(LOGARITHM[locator[i]], exponent)];
    }
    return value == POWER[exponent];
  }

  /** Sums, or a locator's coefficients. */
  public static void write(char[] elements, ByteWriter out) {
    out.number(elements.length);
    for (char element : elements) {
      out.fixed(element, Character.BYTES);
    }
  }

  public static char[] read(ByteReader in) {
    char[] elements = new char[in.below(MOST + 1)];
    for (int i = 0; i < elements.length; i++) {
      elements[i] = (char) in.fixed(Character.BYTES);
    }
    return elements;
  }

  /** Every power sum of the difference. Squaring is linear here, so even ones come free. */
  private static char[] allPowers(char[] sums, char[] otherSums) {
    char[] powers = new char[2 * Math.min(sums.length, otherSums.length)];
    for (int i = 0; i < powers.length; i += 2) {
      powers[i] = (char) (sums[i / 2] ^ otherSums[i / 2]);
      powers[i + 1] = multiply(powers[i / 2], powers[i / 2]);
    }
    return powers;
  }

  /** Not in a static block, where each use of the class's own fields takes a slow path. */
  private static char[] powers() {
    char[] powers = new char[ORDER];
    int element = 1;
    for (int exponent = 0; exponent < ORDER; exponent++) {
      powers[exponent] = (char) element;
      element <<= 1;
      element ^= element > ORDER ? PRIMITIVE_POLYNOMIAL : 0;
    }
    return powers;
  }

  private static char[] logarithms(char[] powers) {
    char[] logarithms = new char[ORDER + 1];
    for (int exponent = 0; exponent < ORDER; exponent++) {
      logarithms[powers[exponent]] = (char) exponent;
    }
    return logarithms;
  }

  private static int exponentOf(long tokenHash) {
    return (int) ((tokenHash >>> 1) % ORDER);
  }

  private static char multiply(char a, char b) {
    return a == 0 || b == 0 ? 0 : POWER[add(LOGARITHM[a], LOGARITHM[b])];
  }

  /** The sum of two exponents, without a division or a branch. */
  private static int add(int a, int b) {
    int sum = a + b - ORDER;
    return sum + ((sum >> 31) & ORDER);
  }
}
