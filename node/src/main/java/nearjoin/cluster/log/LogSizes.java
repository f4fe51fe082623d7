package nearjoin.cluster.log;

/**
 * How soon a snapshot takes the place of the run log's entries.
 *
 * @param fileBytes the size at which a new file begins. Only whole files are deleted
 */
public record LogSizes(int entriesBetweenSnapshots, int fileBytes) {
  /** A small cluster's night logs about 20 entries and 2 KB, so its disk is level within weeks. */
  public static final LogSizes DEFAULT = new LogSizes(256, 16 << 10);

  private static final int CHEAP_SNAPSHOT_BYTES = 128 << 10;

  /**
   * How many must be logged before the next snapshot. All reads wait while one is made, and both
   * its size and the number of entries grow with the offices.
   */
  public static long bytesAfterSnapshot(int snapshotBytes) {
    return ((long) snapshotBytes - CHEAP_SNAPSHOT_BYTES) / 4;
  }

  /** Those that outlast a snapshot, so that a voter which is just behind needs no copy of it. */
  public int spareEntries() {
    return entriesBetweenSnapshots / 4;
  }
}
