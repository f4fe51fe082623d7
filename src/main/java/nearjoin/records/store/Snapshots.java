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

  /** How many records the store has now, each of which takes heap. */
  default long liveRecords() {
    return 0;
  }
}
