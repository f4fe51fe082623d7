package nearjoin.config.access;

/** What the holder of a credential may do. */
public enum Role {
  /** Reads and writes the records of one office. */
  WRITER,
  /** Reads results and records, and gives verdicts. */
  AUDITOR,
  /** Does everything. */
  ADMIN
}
