package nearjoin.client.sync.jdbc;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.SQLRecoverableException;
import java.sql.SQLTransientException;
import java.util.Objects;
import java.util.ServiceConfigurationError;
import java.util.Set;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** Says of what a driver threw whether to mend the options, or to try again. */
public final class DatabaseFailure {
  private static final String UNREAD = "The database could not be read, so nothing was changed. ";

  /** Classes of SQLSTATE: connection, rollback, resources, lock, operator, system and timeout. */
  private static final String PASSING_STATES = "(08|40|53|55P03|55006|57|58|70100|HYT).*";

  /** MariaDB's numbers for no free connection and for a lock's timeout, whose states mislead. */
  private static final Set<Integer> PASSING_NUMBERS = Set.of(1040, 1203, 1205, 1226);

  /** And those for a missing right, which share a state with syntax errors. */
  private static final Set<Integer> DENIED_NUMBERS = Set.of(1044, 1142, 1143, 1227);

  private static final Set<Integer> PASSING_IN_SQLITE =
      Set.of(
          SQLiteErrorCode.SQLITE_BUSY.code,
          SQLiteErrorCode.SQLITE_LOCKED.code,
          SQLiteErrorCode.SQLITE_IOERR.code,
          SQLiteErrorCode.SQLITE_PROTOCOL.code);

  /** Work that calls a driver. */
  public interface Work<T> {
    T run() throws SQLException, InterruptedException;
  }

  private DatabaseFailure() {}

  public static <T> T explained(Work<T> work) throws InterruptedException {
    try {
      return work.run();
    } catch (SQLException e) {
      throw of(e);
    } catch (NearjoinException e) {
      throw e;
    } catch (RuntimeException | LinkageError | ServiceConfigurationError e) {
      throw ofDriver(e);
    }
  }

  public static NearjoinException of(SQLException failure) {
    return new NearjoinException(
        codeOf(failure), UNREAD + failure.getMessage() + advice(failure), failure);
  }

  public static NearjoinException unreadable(Path file, IOException cause) {
    return switch (cause) {
      case NoSuchFileException _ ->
          new NearjoinException(ErrorCode.NOT_FOUND, "No such file: " + file, cause);
      case AccessDeniedException _ ->
          new NearjoinException(ErrorCode.NOT_ALLOWED, "Permission denied: " + file, cause);
      default ->
          new NearjoinException(ErrorCode.DISK_FAILED, file + " cannot be read: " + cause, cause);
    };
  }

  /** Version 2 of MariaDB's driver, for one, throws a null pointer when a connection breaks. */
  private static NearjoinException ofDriver(Throwable failure) {
    return new NearjoinException(
        failure instanceof Error ? ErrorCode.BAD_INPUT : ErrorCode.UNREACHABLE,
        UNREAD + "Its driver failed: " + failure,
        failure);
  }

  private static ErrorCode codeOf(SQLException failure) {
    String state = Objects.requireNonNullElse(failure.getSQLState(), "");
    int number = failure.getErrorCode();
    if (failure instanceof SQLiteException) {
      return PASSING_IN_SQLITE.contains(number) ? ErrorCode.UNREACHABLE : ErrorCode.BAD_INPUT;
    } else if (PASSING_NUMBERS.contains(number) && state.matches("08004|42000|HY000")) {
      return ErrorCode.UNREACHABLE;
    } else if (state.matches("08004|28.*|42501")
        || (state.equals("42000") && DENIED_NUMBERS.contains(number))) {
      return ErrorCode.NOT_ALLOWED;
    }
    return state.matches(PASSING_STATES)
            || failure instanceof SQLTransientException
            || failure instanceof SQLRecoverableException
            || failure.getCause() instanceof IOException
        ? ErrorCode.UNREACHABLE
        : ErrorCode.BAD_INPUT;
  }

  private static String advice(SQLException failure) {
    String message = String.valueOf(failure.getMessage());
    if (message.contains("row-level security")) {
      return "\nHidden rows would be taken for deleted. If the policy is meant to choose the rows, add --row-security.";
    } else if ("42P01".equals(failure.getSQLState())) {
      return "\nA name that was created in quotes, with capitals, needs them here too, as in --table '\"Deeds\"'.";
    }
    return message.matches("(?s).*(SSL|TLS).*")
        ? "\nA server on another machine must show a trusted certificate; docs/sync.md says how to name its authority."
        : "";
  }
}
