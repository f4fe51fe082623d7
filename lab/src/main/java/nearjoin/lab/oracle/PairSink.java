package nearjoin.lab.oracle;

/** Takes matching pairs, as the numbers of their records in either order. One thread uses it. */
interface PairSink {
  void pair(int first, int second, int overlap, int union);
}
