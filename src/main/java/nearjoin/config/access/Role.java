package nearjoin.config.access;

/** What the holder of a credential may do. */
public enum Role {
  /** Reads and writes the records of one office. */
  WRITER,
  /** Reads status, runs and metrics, and neither records nor pairs. */
  MONITOR,
  /** Reads results and the records that they name, and gives verdicts. */
  AUDITOR,
  /** Does everything. */
  ADMIN
}
