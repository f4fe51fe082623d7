package nearjoin.common.error;

/** Why something failed. The names are stable: scripts and peers rely on them. */
public enum ErrorCode {
  BAD_INPUT,
  OVER_LIMIT,
  NOT_FOUND,
  NOT_ALLOWED,
  /** A peer did not answer. It may or may not have acted. */
  UNREACHABLE,
  /** The node is alive but cannot answer yet, for instance while it catches up. */
  NOT_READY,
  NOT_LEADER,
  /** A newer run, attempt or leader has replaced the one that asked. */
  SUPERSEDED,
  /** The write could undo another, and has no fencing token. */
  FENCING_TOKEN_REQUIRED,
  /** The two ends do not share one token order. */
  ORDER_MISMATCH,
  /** Working state that can be recomputed is gone. */
  STATE_LOST,
  /** An office's records are behind or off the position that the run log holds for it. */
  RECORDS_LOST,
  LEDGER_MISMATCH,
  DAMAGED,
  UNSUPPORTED_VERSION,
  DISK_FAILED,
  /** The feed no longer has all changes after the reader's cursor. */
  CURSOR_EXPIRED,
  INTERNAL;

  /** Whether the same request may succeed later, or at another node. */
  public boolean mayPass() {
    return this == UNREACHABLE || this == NOT_READY || this == NOT_LEADER;
  }
}
