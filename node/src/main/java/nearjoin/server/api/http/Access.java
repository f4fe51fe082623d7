package nearjoin.server.api.http;

import java.util.Objects;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import org.jspecify.annotations.Nullable;

/** Who may call a route. */
public enum Access {
  /** No credential is needed. */
  PUBLIC,
  /**
   * As {@link #PUBLIC}, but the handler checks a secret in the path, and its answer may be long.
   */
  TICKET,
  ANY_ROLE,
  /** All who belong to no office: how the cluster and its runs are doing, which names no record. */
  MONITOR,
  /** As {@link #MONITOR}, and the writers of the office in the path. */
  READ_POSITION,
  /** Admins, and the writers of the office in the path. Auditors see only records that matched. */
  READ_RECORDS,
  /** Admins, and the writers of the office in the path. */
  WRITE_RECORDS,
  /** Admins, and the checkers of the office in the path. */
  CHECK_RECORDS,
  /** Auditors and admins. */
  READ_RESULTS,
  /** Auditors, admins and clerks. */
  READ_FINDINGS,
  ADMIN;

  boolean needsCredential() {
    return this != PUBLIC && this != TICKET;
  }

  public boolean admits(Credential caller, @Nullable String office) {
    boolean ownOffice =
        caller.role() == Role.WRITER && office != null && office.equals(caller.office());
    return caller.role() == Role.ADMIN
        || switch (this) {
          case PUBLIC, TICKET, ANY_ROLE -> true;
          case MONITOR -> !caller.role().belongsToAnOffice();
          case READ_POSITION -> ownOffice || !caller.role().belongsToAnOffice();
          case READ_RECORDS, WRITE_RECORDS -> ownOffice;
          case CHECK_RECORDS ->
              caller.role() == Role.CHECKER && Objects.equals(office, caller.office());
          case READ_RESULTS -> caller.role() == Role.AUDITOR;
          case READ_FINDINGS -> caller.role() == Role.AUDITOR || caller.role() == Role.CLERK;
          case ADMIN -> false;
        };
  }
}
