package nearjoin.join.signatures.coding;

import com.carrotsearch.hppc.IntArrayList;
import nearjoin.common.codec.Hashes;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * Chains a batch's look-alikes into <em>runs</em>: members of a cluster, or records with the same
 * passage. Most runs have one member. Only the encoder does this, and any chaining decodes.
 */
final class Runs {
  static final int END = -1;

  private static final int MOST_TABLE_BITS = 19;
  private static final int MOST_TRIES = 4;
  private static final double LEAST_BITS_SAVED = 4;

  private final SignatureList list;
  private final Likeness likeness;
  private final IntArrayList heads = new IntArrayList();
  private final int[] next;
  private final int[] headOf;
  private final int[] tailOf;

  /** By a hash of three ranks in a row: the latest signature with them, and more of the hash. */
  private final int[] latest;

  private final int indexMask;
  private int best;
  private double bestSaving;

  Runs(SignatureList list) {
    this.list = list;
    likeness = new Likeness(list);
    next = new int[list.count()];
    headOf = new int[list.count()];
    tailOf = new int[list.count()];
    indexMask = 2 * Integer.highestOneBit(list.count() | 1) - 1;
    latest = new int[(int) Math.min(1 << MOST_TABLE_BITS, 16L * (indexMask + 1))];
    for (int index = 0; index < list.count(); index++) {
      chain(index);
    }
  }

  /** The first member of each run. */
  int[] heads() {
    return heads.toArray();
  }

  /** The member after this one, or {@link #END}. */
  int next(int index) {
    return next[index];
  }

  /** The members of these runs, one run after another. */
  int[] members(int[] runs) {
    IntArrayList members = new IntArrayList();
    for (int head : runs) {
      for (int index = head; index != END; index = next[index]) {
        members.add(index);
      }
    }
    return members.toArray();
  }

  private void chain(int index) {
    best = END;
    // A follower's place carries no bits, so it must save more than a place would.
    bestSaving = LEAST_BITS_SAVED + Integer.bitCount(indexMask);
    if (index > 0) {
      consider(index - 1, index);
    }
    searchTriples(index);
    next[index] = END;
    if (best == END) {
      heads.add(index);
      headOf[index] = index;
    } else {
      next[best] = index;
      headOf[index] = headOf[best];
    }
    tailOf[headOf[index]] = index;
  }

  private void searchTriples(int index) {
    char[] ranks = list.ranks();
    int tries = MOST_TRIES;
    // From the end, where the ranks that all of an office's records share are not.
    for (int at = list.start(index + 1) - 3; at >= list.start(index); at--) {
      long triple = (long) ranks[at] << 32 | (long) ranks[at + 1] << 16 | ranks[at + 2];
      long hash = Hashes.mix(triple);
      if (hash < 0) {
        int slot = (int) (hash >>> Integer.SIZE) & (latest.length - 1);
        int check = (int) hash & ~indexMask;
        int found = latest[slot];
        latest[slot] = check | (index + 1);
        int other = (found & indexMask) - 1;
        if ((found & ~indexMask) == check && other >= 0 && other < index && tries-- > 0) {
          consider(other, index);
        }
      }
    }
  }

  private void consider(int member, int index) {
    int tail = tailOf[headOf[member]];
    if (tail != best && likeness.mostBitsSaved(tail, index) > bestSaving) {
      double saving = likeness.bitsSaved(tail, index, 0);
      if (saving > bestSaving) {
        bestSaving = saving;
        best = tail;
      }
    }
  }
}
