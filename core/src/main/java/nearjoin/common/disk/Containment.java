package nearjoin.common.disk;

/** Whether a new backup continues the history that an earlier one saved. */
public enum Containment {
  /** It does, so the earlier one is no last copy. */
  PROVEN,
  /** The two files cannot show it. */
  UNKNOWN,
  /** It is of another history, or of the same one after that went back. */
  DISPROVEN
}
