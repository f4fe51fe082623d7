package nearjoin.verdicts.model;

/**
 * A Bloom filter that spares a look in a verdict file, or in all. It takes 2 bytes for each event
 * that it has room for. Anchors are only ever added, so a reader is not misled while one thread
 * adds more.
 */
final class AnchorFilter {
  private static final int EVENTS_PER_WORD = 4;
  private static final int BITS_PER_ANCHOR = 4;

  private final long[] words;

  AnchorFilter(long events) {
    words = new long[Math.toIntExact(1 + events / EVENTS_PER_WORD)];
  }

  boolean hasRoomFor(long events) {
    return events <= (long) words.length * EVENTS_PER_WORD;
  }

  void add(long anchor) {
    words[word(anchor)] |= bits(anchor);
  }

  boolean mayHave(long anchor) {
    return (~words[word(anchor)] & bits(anchor)) == 0;
  }

  private int word(long anchor) {
    return (int) (((anchor & 0xffffffffL) * words.length) >>> Integer.SIZE);
  }

  private static long bits(long anchor) {
    long bits = 0;
    for (int at = 0; at < BITS_PER_ANCHOR; at++) {
      bits |= 1L << (anchor >>> (Integer.SIZE + 6 * at));
    }
    return bits;
  }
}
