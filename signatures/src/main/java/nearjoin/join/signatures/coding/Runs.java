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
  private long[] hashes = {};
  private int[] others = {};

  /** Only keeps the compiler from dropping the reads that fill the cache. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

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
      consider(tailOf[headOf[index - 1]], index);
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

  /** Each loop has no branch on what it reads, so that its waits for memory overlap. */
  private void searchTriples(int index) {
    int tries = Math.min(MOST_TRIES, swapInTable(hashTriples(index), index));
    for (int i = 0; i < tries; i++) {
      others[i] = tailOf[headOf[others[i]]];
      fetched += list.rank(others[i], 0);
    }
    for (int i = 0; i < tries; i++) {
      consider(others[i], index);
    }
  }

  /** Keeps about half of the hashes, and returns how many. */
  private int hashTriples(int index) {
    if (hashes.length < list.length(index)) {
      hashes = new long[2 * list.length(index)];
      others = new int[hashes.length];
    }
    char[] ranks = list.ranks();
    int kept = 0;
    // From the end, where the ranks that all of an office's records share are not.
    for (int at = list.start(index + 1) - 3, start = list.start(index); at >= start; at--) {
      long hash = Hashes.mix((long) ranks[at] << 32 | (long) ranks[at + 1] << 16 | ranks[at + 2]);
      hashes[kept] = hash;
      kept += (int) (hash >>> -1);
    }
    return kept;
  }

  /** Returns how many earlier signatures it found, which are then in {@link #others}. */
  private int swapInTable(int count, int index) {
    int found = 0;
    for (int i = 0; i < count; i++) {
      int slot = (int) (hashes[i] >>> Integer.SIZE) & (latest.length - 1);
      int check = (int) hashes[i] & ~indexMask;
      // Below the index only if the check agrees, and the slot was neither empty nor its own.
      int other = (latest[slot] ^ check) - 1;
      latest[slot] = check | (index + 1);
      others[found] = other;
      found += (int) ((Integer.toUnsignedLong(other) - index) >>> -1);
    }
    return found;
  }

  private void consider(int tail, int index) {
    if (tail != best && likeness.mostBitsSaved(tail, index) > bestSaving) {
      double saving = likeness.bitsSaved(tail, index, 0);
      if (saving > bestSaving) {
        bestSaving = saving;
        best = tail;
      }
    }
  }
}
