package nearjoin.join.signatures.cell.search;

/** Takes the pairs in doubt, as row numbers, and says which it no longer needs. Thread-safe. */
public interface PairSink {
  int NO_LABEL = -1;

  /** Two rows that have ever had the same label, other than {@link #NO_LABEL}, need not meet. */
  int label(int row);

  /** The same pair may come several times, and in either order. */
  void accept(int row, int other);
}
