package nearjoin.join.signatures.cell.search;

/** Gives rows keys of a few symbols, such that each pair in doubt of some sizes shares one. */
interface KeyScheme {
  /** Takes the entries of a row, each under the first symbol of its keys. */
  interface Lister {
    /**
     * @param symbols the row's, of which it has {@code count}
     */
    void list(int row, int size, int skipped, int[] symbols, int count, FirstEntries out);
  }

  /**
   * About how much work a scheme makes.
   *
   * @param firstEntries under the first symbols, on both sides
   * @param meetings the pairs, each times the keys of which a stranger could share one
   * @param spread how many times more groups there are than if all keys were equally likely
   */
  record Work(
      double firstEntries, double probeKeys, double heldKeys, double meetings, double spread) {}

  SizePairs pairs();

  /** The symbols in a key. */
  int keyLength();

  /** For each symbol, its part. A key's symbols are all of one. */
  byte[] parts();

  /** Whether a probe's entry under its first symbol already has the second and last. */
  boolean listsWholeKeys();

  /** Whether the held rows' entries serve for the probes too. */
  boolean sharesEntries();

  /** For one thread. */
  Lister probes();

  Lister held();

  Work work();
}
