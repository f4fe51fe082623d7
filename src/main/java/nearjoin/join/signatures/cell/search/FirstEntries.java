package nearjoin.join.signatures.cell.search;

/** Collects a row's {@link KeyEntry entries}, and keeps those whose first symbol is in a round. */
final class FirstEntries {
  private final Buckets.Writer out;
  private final int round;
  private final int rounds;

  FirstEntries(Buckets.Writer out, int round, int rounds) {
    this.out = out;
    this.round = round;
    this.rounds = rounds;
  }

  void add(int symbol, long entry) {
    add(symbol, entry, 1);
  }

  /** As {@link Buckets.Writer#add(int, long, int)}. */
  void add(int symbol, long entry, int times) {
    out.add(symbol, entry, ((Descent.passOf(symbol, rounds) ^ round) - 1) >>> 31 & times);
  }
}
