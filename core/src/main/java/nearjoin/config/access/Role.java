package nearjoin.config.access;

import java.util.Locale;

/** What the holder of a credential may do. */
public enum Role {
  /** Reads and writes the records of one office. */
  WRITER,
  /** Reads the confirmed duplicates of one office. */
  CLERK,
  /** Checks unsaved records at one office, and so learns the ids of their partners anywhere. */
  CHECKER,
  /** Reads status, runs and metrics, and neither records nor pairs. */
  MONITOR,
  /** Reads results and the records that they name, and gives verdicts. */
  AUDITOR,
  /** Does everything. */
  ADMIN;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public boolean writesRecords() {
    return this == WRITER || this == ADMIN;
  }

  public boolean belongsToAnOffice() {
    return this == WRITER || this == CLERK || this == CHECKER;
  }
}
