package nearjoin.common.retry;

import nearjoin.common.error.ErrorCode;

/** What may become of a failed request if it is made again. */
public enum Outlook {
  /** The peer is away, starting or busy, which time alone may end. */
  PASSING,
  /** It fails until an operator acts: makes room on a disk, restores a store, admits a node. */
  NEEDS_OPERATOR,
  /** It should fail in the same way again, unless the peer was stopping or a read went wrong. */
  LASTING,
  /** The answer is final, and the caller must do something else. */
  FINAL;

  public static Outlook of(ErrorCode code) {
    return switch (code) {
      case DISK_FAILED, RECORDS_LOST, NOT_ALLOWED -> NEEDS_OPERATOR;
      case STATE_LOST, SUPERSEDED -> FINAL;
      default -> code.mayPass() ? PASSING : LASTING;
    };
  }
}
