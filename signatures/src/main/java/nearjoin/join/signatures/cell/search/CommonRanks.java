package nearjoin.join.signatures.cell.search;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The ranks that every pair of a group is known to share, and what that rules out.
 *
 * @param ranks ascending, with repeats
 * @param passed how many of them lie among the ranks that each row has passed
 * @param lastStep the pairs sought share nothing else below this rank
 * @param pastLocals whether that covers all local ranks, so that every row has passed its own
 * @param parts how {@link PartKeys} made the group, if it did
 * @param keyEnd the last rank of that key. Below it, no part has enough common ranks for a key.
 * @param disregarded ranks that most rows have, and that a {@link KeyJoin} leaves out of all. That
 *     spares rows skips, and so loses no pair.
 */
record CommonRanks(
    char[] ranks,
    int passed,
    int lastStep,
    boolean pastLocals,
    @Nullable Parts parts,
    int keyEnd,
    BitSet disregarded) {
  static final CommonRanks NONE = new CommonRanks(new char[0], 0, 0, false, null, 0, new BitSet());

  /**
   * Like {@link #NONE}, for pairs that might share no rank at all, and so cannot pass their locals.
   */
  static final CommonRanks UNSURE =
      new CommonRanks(NONE.ranks, 0, -1, false, null, 0, new BitSet());

  /** For pairs that share some rank, but none below this one. */
  static CommonRanks noLocals(int localRanks) {
    return new CommonRanks(NONE.ranks, 0, localRanks, true, null, 0, new BitSet());
  }

  int count() {
    return ranks.length;
  }

  /** The position of the first rank that a row has not passed. */
  int start(char[] data, long entry) {
    return Math.max(Row.passed(entry), pastLocals ? Row.locals(data, Row.address(entry)) : 0);
  }

  /** The fewest skips that a row has against any partner in the group. */
  int leastSkips(char[] data, long entry) {
    return Math.max(Row.leastSkips(entry), start(data, entry) - passed);
  }

  /** With the ranks of a key, where none was known. */
  CommonRanks key(Parts keyParts, char[] key) {
    return new CommonRanks(
        key, 0, lastStep, pastLocals, keyParts, key[key.length - 1], disregarded);
  }

  /** With one more, anywhere among the ranks not yet passed. */
  CommonRanks and(int rank) {
    char[] more = Arrays.copyOf(ranks, ranks.length + 1);
    more[ranks.length] = (char) rank;
    Arrays.sort(more);
    return new CommonRanks(more, passed, lastStep, pastLocals, parts, keyEnd, disregarded);
  }

  /** With one more, which is the lowest that was not yet known. Rows pass it. */
  CommonRanks step(int rank) {
    return new CommonRanks(
        and(rank).ranks, countUpTo(rank) + 1, rank, pastLocals, parts, keyEnd, disregarded);
  }

  CommonRanks regardingAll() {
    return new CommonRanks(ranks, passed, lastStep, pastLocals, parts, keyEnd, NONE.disregarded);
  }

  CommonRanks disregarding(BitSet more) {
    BitSet all = (BitSet) more.clone();
    all.or(disregarded);
    return new CommonRanks(ranks, passed, lastStep, pastLocals, parts, keyEnd, all);
  }

  /**
   * Counts a row's ranks between two positions that are neither known nor disregarded, and copies
   * as many as fit behind an array's first char.
   */
  int tellingRanks(char[] data, int at, int first, int length, char[] into) {
    int nextKnown = passed;
    int count = 0;
    for (int i = at + first; i < at + length; i++) {
      if (nextKnown < ranks.length && ranks[nextKnown] == data[i]) {
        nextKnown++;
      } else {
        into[Math.min(count + 1, into.length - 1)] = data[i];
        count += disregarded.get(data[i]) ? 0 : 1;
      }
    }
    return count;
  }

  /** How many of a row's first ranks, at the least, are neither known nor disregarded. */
  int tellingAmong(char[] data, int at, int length) {
    int count = length - ranks.length;
    if (!disregarded.isEmpty()) {
      for (int i = at; i < at + length; i++) {
        count -= disregarded.get(data[i]) ? 1 : 0;
      }
    }
    return count;
  }

  /** Holds for the rows that have this rank more often than is known. */
  Rows.Test hasAnother(int rank) {
    int times = countUpTo(rank) - countUpTo(rank - 1);
    return (data, at) -> {
      int position = Row.countUpTo(data, at, rank) - 1 - times;
      return position >= 0 && data[at + position] == rank;
    };
  }

  /** Whether a pair that also shares this rank is another group's to find. */
  boolean rulesOut(int rank) {
    if (parts == null || rank >= keyEnd) {
      return rank < lastStep;
    }
    int inPart = 1;
    for (char known : ranks) {
      inPart += known <= keyEnd && parts.of(known) == parts.of(rank) ? 1 : 0;
    }
    return rank < lastStep || inPart >= parts.keyRanks();
  }

  private int countUpTo(int rank) {
    int count = 0;
    while (count < ranks.length && ranks[count] <= rank) {
      count++;
    }
    return count;
  }
}
