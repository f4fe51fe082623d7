package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * The ranks that every pair of a group is known to share, and what that rules out.
 *
 * @param ranks ascending, with repeats
 * @param passed how many of them lie among the ranks that each row has passed
 * @param lastStep the pairs sought share nothing else below this rank
 * @param parts how many parts the ranks were dealt into by {@link PartKeys}, or 0
 * @param firstRepeat the pairs sought share at most one rank of each part below this rank
 */
record CommonRanks(char[] ranks, int passed, int lastStep, int parts, int firstRepeat) {
  static final CommonRanks NONE = new CommonRanks(new char[0], 0, 0, 0, 0);

  static CommonRanks ofPart(int parts, int first, int second) {
    return new CommonRanks(new char[] {(char) first, (char) second}, 0, 0, parts, second);
  }

  int count() {
    return ranks.length;
  }

  /** With one more, anywhere among the ranks not yet passed. */
  CommonRanks and(int rank) {
    char[] more = Arrays.copyOf(ranks, ranks.length + 1);
    more[ranks.length] = (char) rank;
    Arrays.sort(more);
    return new CommonRanks(more, passed, lastStep, parts, firstRepeat);
  }

  /** With one more, which is the lowest that was not yet known. Rows pass it. */
  CommonRanks step(int rank) {
    return new CommonRanks(and(rank).ranks, countUpTo(rank) + 1, rank, parts, firstRepeat);
  }

  /** Whether the row has this rank more often than is known. */
  boolean hasAnother(char[] data, int at, int rank) {
    int position = Row.countUpTo(data, at, rank) - 1 - (countUpTo(rank) - countUpTo(rank - 1));
    return position >= 0 && data[at + position] == rank;
  }

  /** Whether a pair that also shares this rank is another group's to find. */
  boolean rulesOut(int rank) {
    if (rank < firstRepeat) {
      for (char known : ranks) {
        if (known <= firstRepeat && PartKeys.part(known, parts) == PartKeys.part(rank, parts)) {
          return true;
        }
      }
    }
    return rank < lastStep;
  }

  private int countUpTo(int rank) {
    int count = 0;
    while (count < ranks.length && ranks[count] <= rank) {
      count++;
    }
    return count;
  }
}
