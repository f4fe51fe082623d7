package nearjoin.results;

/** Takes pairs of a result's records. Since {@code a < b}, a's office sorts before b's. */
public interface PairSink {
  void accept(int a, int b, int overlap, int union);
}
