package nearjoin.client.sync;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import nearjoin.client.ingest.Findings;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.ValidRecord;

/** Reads all rows of a source once, in one transaction, and compares each with the office's. */
final class SourceReader {
  private final SourceTable source;
  private final Differences differences;
  private final LongAdder rowsRead;
  private final Findings badRows = new Findings();
  private final List<String> notes = new ArrayList<>();

  SourceReader(SourceTable source, Differences differences, LongAdder rowsRead) {
    this.source = source;
    this.differences = differences;
    this.rowsRead = rowsRead;
  }

  /** False if the database changed under a reading without locks, which is then worthless. */
  boolean read(boolean again) {
    try {
      Dialect.Session session = source.database().connect();
      try (Connection connection = session.connection()) {
        readRows(connection);
      } catch (SQLException | NearjoinException e) {
        if (session.unchanged().getAsBoolean()) {
          throw e;
        }
      }
      return session.unchanged().getAsBoolean();
    } catch (SQLException e) {
      throw new NearjoinException(
          codeOf(e),
          "The database could not be read, so nothing was changed. " + e.getMessage() + advice(e),
          e);
    }
  }

  long skipped() {
    return badRows.count();
  }

  List<String> messages() {
    List<String> all = new ArrayList<>(notes);
    all.addAll(badRows.lines());
    return all;
  }

  private void readRows(Connection connection) throws SQLException {
    try (Statement statement = source.database().beginReading(connection);
        ResultSet results = statement.executeQuery(source.relation().toSelect(statement))) {
      Rows rows = new Rows(results, source.database().dialect(), source.rows());
      notes.addAll(rows.notes());
      while (rows.next()) {
        rowsRead.increment();
        compare(rows);
      }
    }
  }

  private void compare(Rows rows) {
    String id = null;
    ValidRecord record = null;
    try {
      id = rows.id();
      record = rows.record(id);
    } catch (NearjoinException e) {
      String name = id == null ? "Row " + rowsRead.sum() : "The row '" + id + "'";
      badRows.add(name + " is skipped. " + e.getMessage());
    }
    if (id != null) {
      differences.sourceHas(id, record);
    }
  }

  private static String advice(SQLException failure) {
    String message = String.valueOf(failure.getMessage());
    if (message.contains("row-level security")) {
      return "\nHidden rows would be taken for deleted. If the policy is meant to choose the rows, add --row-security.";
    }
    return message.matches("(?s).*(SSL|TLS).*")
        ? "\nA server on another machine must show a trusted certificate; docs/sync.md says how to name its authority."
        : "";
  }

  /** By the class of the standard SQLSTATE, which SQLite's driver leaves out. */
  private static ErrorCode codeOf(SQLException failure) {
    return switch (failure.getSQLState()) {
      case String state when state.matches("08004|28.*|42501") -> ErrorCode.NOT_ALLOWED;
      case String state when state.matches("(08|57).*") -> ErrorCode.UNREACHABLE;
      case null, default -> ErrorCode.BAD_INPUT;
    };
  }
}
