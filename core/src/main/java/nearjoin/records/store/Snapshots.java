package nearjoin.records.store;

/** The read side of an office's store. */
public interface Snapshots {
  /**
   * Cheap, and works again after a restart.
   *
   * @throws nearjoin.common.error.NearjoinException {@code RECORDS_LOST} if the store's history
   *     does not pass through the position, or {@code NOT_READY} while it catches up
   */
  Snapshot at(Position position);

  /** What the store's index takes, or 0 if it has never had a record. */
  default long heapBytes() {
    return 0;
  }
}
