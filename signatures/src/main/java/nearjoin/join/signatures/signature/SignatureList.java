package nearjoin.join.signatures.signature;

import java.util.Arrays;

/**
 * A growing list of signatures, packed on the heap.
 *
 * <p>A signature is a record's number of tokens, its <em>size</em>, and the ranks of its first
 * tokens in rising order, with repeats. It holds every token of its last rank, so each token that
 * it leaves out has a higher one. It is <em>whole</em> if its length equals its size.
 */
public final class SignatureList {
  private int[] sizes = new int[16];
  private int[] starts = new int[17];
  private char[] ranks = new char[256];
  private int count;

  /** Copies {@code length} ranks, starting at {@code from}. */
  public void add(int size, char[] source, int from, int length) {
    if (count == sizes.length) {
      sizes = Arrays.copyOf(sizes, count + count / 2);
      starts = Arrays.copyOf(starts, sizes.length + 1);
    }
    int end = Math.addExact(starts[count], length);
    if (end > ranks.length) {
      ranks = Arrays.copyOf(ranks, Math.addExact(end, end / 2));
    }
    System.arraycopy(source, from, ranks, starts[count], length);
    sizes[count++] = size;
    starts[count] = end;
  }

  public void add(SignatureList other, int index) {
    add(other.size(index), other.ranks, other.start(index), other.length(index));
  }

  public void clear() {
    count = 0;
  }

  public int count() {
    return count;
  }

  /** The number of tokens in the record. */
  public int size(int index) {
    return sizes[index];
  }

  /** The number of ranks in the signature. */
  public int length(int index) {
    return starts[index + 1] - starts[index];
  }

  public int rank(int index, int position) {
    return ranks[starts[index] + position];
  }

  /** Where a signature begins in {@link #ranks()}. At {@link #count()}, where the last one ends. */
  public int start(int index) {
    return starts[index];
  }

  /** All ranks, end to end, for hot loops. Valid until the next addition. */
  public char[] ranks() {
    return ranks;
  }
}
