package nearjoin.results.blocks;

import java.util.List;

/**
 * Members of a block that a {@link SubsetJoin} compares as one.
 *
 * @param twins the number of their class, unless they are a sum of several
 * @param rest ascending, the ranks of their differences that are still to be accounted for
 * @param restBits a bit for each of those, so that most comparisons need not look at them
 */
record MemberGroup(Shape shape, int twins, int count, long checksums, int[] rest, long restBits) {
  private static final int[] NO_REST = {};

  /**
   * All that decides a score, but for the rest.
   *
   * @param missing how many of the pivot's tokens they lack
   * @param common a bit for each difference they have that is too common to split a group by
   */
  record Shape(boolean inFocus, int size, int missing, long common) {
    Shape with(long moreCommon) {
      return moreCommon == 0 ? this : new Shape(inFocus, size, missing, common | moreCommon);
    }
  }

  static MemberGroup of(Shape shape, int twins, int count, long checksums, int[] rest) {
    long restBits = 0;
    for (int rank : rest) {
      restBits |= 1L << (rank % Long.SIZE);
    }
    return new MemberGroup(shape, twins, count, checksums, rest, restBits);
  }

  /** Groups of one shape as one, as if they had no rest. */
  static MemberGroup sumOf(List<MemberGroup> alike) {
    int count = 0;
    long checksums = 0;
    for (MemberGroup group : alike) {
      count += group.count;
      checksums += group.checksums;
    }
    return of(alike.getFirst().shape, -1, count, checksums, NO_REST);
  }

  MemberGroup with(long moreCommon, int[] newRest) {
    return of(shape.with(moreCommon), twins, count, checksums, newRest);
  }

  int sharedWith(MemberGroup other) {
    int shared = Long.bitCount(shape.common & other.shape.common);
    if ((restBits & other.restBits) != 0) {
      for (int i = 0, j = 0; i < rest.length && j < other.rest.length; ) {
        int order = Integer.compare(rest[i], other.rest[j]);
        shared += order == 0 ? 1 : 0;
        i += order <= 0 ? 1 : 0;
        j += order >= 0 ? 1 : 0;
      }
    }
    return shared;
  }
}
