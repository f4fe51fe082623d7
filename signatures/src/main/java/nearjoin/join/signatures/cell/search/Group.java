package nearjoin.join.signatures.cell.search;

import java.util.List;

/**
 * Pairs to be searched: those with one row of each side, or any two rows if the sides are the same.
 *
 * @param self whether the sides are the same
 * @param exhausted whether the pairs sought share no further rank, and their left row ends first
 */
record Group(Rows left, Rows right, boolean self, CommonRanks common, boolean exhausted) {
  /** A group's pairs, by whether both rows have some property. */
  record Split(Group both, List<Group> rest) {}

  static Group within(Rows rows) {
    return new Group(rows, rows, true, CommonRanks.NONE, false);
  }

  static Group between(Rows left, Rows right) {
    return new Group(left, right, false, CommonRanks.NONE, false);
  }

  long pairs() {
    long product = (long) left.count() * right.count();
    return self ? (product - left.count()) / 2 : product;
  }

  long rows() {
    return left.count() + (self ? 0L : right.count());
  }

  /** Corresponding subsets of the two sides. */
  Group with(Rows newLeft, Rows newRight) {
    return new Group(newLeft, self ? newLeft : newRight, self, common, exhausted);
  }

  /** Sides that are different, even if this group's are the same. */
  Group across(Rows newLeft, Rows newRight) {
    return new Group(newLeft, newRight, false, common, exhausted);
  }

  Group knowing(CommonRanks more) {
    return new Group(left, right, self, more, exhausted);
  }

  Split split(Rows.Test test, Workers workers) {
    Rows.Split a = left.split(test, workers);
    Rows.Split b = self ? a : right.split(test, workers);
    Group both = with(a.with(), b.with());
    if (self) {
      return new Split(both, List.of(across(a.with(), a.without()), with(a.without(), left)));
    }
    // One side's rows without the property enter two groups, so let them be the fewer.
    return new Split(
        both,
        a.without().count() >= b.without().count()
            ? List.of(across(a.with(), b.without()), across(a.without(), right))
            : List.of(across(a.without(), b.with()), across(left, b.without())));
  }

  /** The same pairs in smaller groups. */
  List<Group> halves() {
    boolean cutsLeft = left.count() >= right.count();
    Rows cut = cutsLeft ? left : right;
    Rows low = cut.slice(0, cut.count() / 2);
    Rows high = cut.slice(cut.count() / 2, cut.count());
    if (self) {
      return List.of(with(low, low), across(low, high), with(high, high));
    }
    return cutsLeft
        ? List.of(across(low, right), across(high, right))
        : List.of(across(left, low), across(left, high));
  }
}
