package nearjoin.cli.command;

import nearjoin.common.error.ErrorCode;

/** What a command tells the shell. The numbers are stable. */
public final class ExitCode {
  public static final int OK = 0;
  public static final int BUG = 1;
  public static final int BAD_INPUT = 2;
  public static final int NOT_FOUND = 3;
  public static final int NOT_ALLOWED = 4;
  public static final int UNAVAILABLE = 5;
  public static final int RUN_FAILED = 6;
  public static final int DATA_AT_RISK = 7;
  public static final int DISK_FAILED = 8;
  public static final int OVER_LIMIT = 9;
  public static final int CHECK_FAILED = 10;

  /** As if by SIGPIPE, which is how other tools end under {@code | head}. */
  public static final int OUTPUT_CLOSED = 141;

  private ExitCode() {}

  public static int of(ErrorCode code) {
    return switch (code) {
      case BAD_INPUT, FENCING_TOKEN_REQUIRED -> BAD_INPUT;
      case NOT_FOUND, CURSOR_EXPIRED -> NOT_FOUND;
      case NOT_ALLOWED -> NOT_ALLOWED;
      case UNREACHABLE, NOT_READY, NOT_LEADER, SUPERSEDED -> UNAVAILABLE;
      case ORDER_MISMATCH, STATE_LOST, LEDGER_MISMATCH -> RUN_FAILED;
      case RECORDS_LOST, DAMAGED, UNSUPPORTED_VERSION -> DATA_AT_RISK;
      case DISK_FAILED -> DISK_FAILED;
      case OVER_LIMIT -> OVER_LIMIT;
      case INTERNAL -> BUG;
    };
  }
}
