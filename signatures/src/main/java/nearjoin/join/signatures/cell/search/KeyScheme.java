package nearjoin.join.signatures.cell.search;

/** Gives rows keys of a few symbols, such that each pair in doubt of some sizes shares one. */
interface KeyScheme {
  /** Makes rows' entries, each under the first symbol of some keys. For one thread. */
  interface Lister {
    /** Returns where the entries end. It may write one more. */
    int list(int row, long[] into, int from);
  }

  /**
   * About how much work a scheme makes.
   *
   * @param firstEntries under the first symbols, on both sides
   * @param meetings the {@link SizePairs#probes} of the pairs, each times the keys of which a
   *     stranger could share one
   * @param spread how many times more groups there are than if all keys were equally likely
   */
  record Work(
      double firstEntries, double probeKeys, double heldKeys, double meetings, double spread) {}

  SizePairs pairs();

  /** The symbols in a key. */
  int keyLength();

  /** Those that all rows under a key share. */
  default int sharedSymbols() {
    return keyLength();
  }

  /** A key's symbols are all of one {@link Symbols#part}, of so many. */
  int parts();

  /** The most symbols that a pair shares before the last of its first common key. */
  int spare();

  /** Whether a probe's entry under its first symbol already has the second and last. */
  boolean listsWholeKeys();

  /** Whether the held rows' entries serve for the probes too. */
  boolean sharesEntries();

  /**
   * Lists the keys that begin with some symbols.
   *
   * @param wanted for each first symbol, 1 if it is to be listed, or else 0
   */
  Lister probes(PackedRows rows, byte[] wanted);

  Lister held(PackedRows rows, byte[] wanted);

  Work work();
}
