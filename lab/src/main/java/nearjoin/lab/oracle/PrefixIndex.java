package nearjoin.lab.oracle;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * For each token of two offices or more, the records that hold it in their prefix. An entry is the
 * record's number, with the sign bit set if the token lies in the short prefix.
 */
final class PrefixIndex {
  static final int IN_SHORT_PREFIX = Integer.MIN_VALUE;

  private final Corpus corpus;
  private final Bounds bounds;

  /** Counts at first, then the start of each list's free space, and at last the lists' ends. */
  private final AtomicIntegerArray ends;

  private final int[] entries;

  private interface Visitor {
    void visit(int list, int entry);
  }

  PrefixIndex(Corpus corpus, Bounds bounds) {
    this.corpus = corpus;
    this.bounds = bounds;
    ends = new AtomicIntegerArray(corpus.ranks() - corpus.firstRank());
    forEachEntry((list, _) -> ends.getAndIncrement(list));
    int total = 0;
    for (int list = 0; list < ends.length(); list++) {
      int count = ends.getPlain(list);
      ends.setPlain(list, total);
      total = Math.addExact(total, count);
    }
    entries = new int[total];
    forEachEntry((list, entry) -> entries[ends.getAndIncrement(list)] = entry);
  }

  int lists() {
    return ends.length();
  }

  int token(int list) {
    return corpus.firstRank() + list;
  }

  int length(int list) {
    return ends.getPlain(list) - start(list);
  }

  /** Those in a short prefix come first, and each of the two groups runs office by office. */
  int[] sortedEntries(int list) {
    int[] sorted = Arrays.copyOfRange(entries, start(list), ends.getPlain(list));
    Arrays.sort(sorted);
    return sorted;
  }

  private int start(int list) {
    return list == 0 ? 0 : ends.getPlain(list - 1);
  }

  private void forEachEntry(Visitor visitor) {
    IntStream.range(0, corpus.size()).parallel().forEach(record -> visitPrefix(record, visitor));
  }

  private void visitPrefix(int record, Visitor visitor) {
    int[] tokens = corpus.tokens()[record];
    int shortPrefix = bounds.shortPrefix(tokens.length);
    int prefix = bounds.prefix(tokens.length);
    for (int at = 0; at < prefix; at++) {
      if (tokens[at] >= corpus.firstRank()) {
        visitor.visit(
            tokens[at] - corpus.firstRank(), at < shortPrefix ? record | IN_SHORT_PREFIX : record);
      }
    }
  }
}
