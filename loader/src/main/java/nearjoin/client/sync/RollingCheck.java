package nearjoin.client.sync;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import nearjoin.client.OfficeClient;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.Fields;

/**
 * Compares the next slice of a table's rows, and the next of its office's records, with the other
 * side. A session can keep its changes out of a binary log, and then only the rows show them.
 */
final class RollingCheck {
  private static final int SLICE = 2_000;
  private static final int OUT_OF_SORT_MEMORY = 1038;

  /**
   * Where the next slices begin. A checkpoint has it on the second line of its position, which the
   * office keeps only in memory.
   *
   * @param key of the last row that was compared, or empty
   * @param sequence of the last record, or 0
   */
  record Cursor(@JsonProperty("key") List<String> key, @JsonProperty("sequence") long sequence) {
    static final Cursor START = new Cursor(List.of(), 0);

    static Cursor in(String position) throws IOException {
      int line = position.indexOf('\n');
      return line < 0 ? START : Json.MAPPER.readValue(position.substring(line), Cursor.class);
    }

    static String without(String position) {
      return position.split("\n", 2)[0];
    }

    String addTo(String position) {
      return equals(START) ? position : position + "\n" + Json.MAPPER.valueToTree(this);
    }
  }

  private final SourceTable source;
  private final OfficeClient office;
  private final Backlog backlog;

  /** By id, the digests of the rows that no record is known to equal. */
  private final Map<String, Long> unmatchedRows = new HashMap<>();

  /** By id, the keys of the source's records that no row is known to have. */
  private final Map<String, List<String>> unmatchedRecords = new HashMap<>();

  private Cursor cursor;

  RollingCheck(SourceTable source, OfficeClient office, Backlog backlog, Cursor cursor) {
    this.source = source;
    this.office = office;
    this.backlog = backlog;
    this.cursor = cursor;
  }

  /** Whether the log explains each difference. {@code owner} is the source with its origin. */
  boolean agreesWithLog(Follower follower, Ownership ownership, String owner)
      throws IOException, InterruptedException {
    try {
      long sequence = listRecords(ownership, owner);
      cursor = new Cursor(DatabaseFailure.explained(this::readRows), sequence);
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.BAD_INPUT) {
        throw e;
      }
      return false;
    }
    office.list(
        List.copyOf(unmatchedRows.keySet()),
        held -> unmatchedRows.remove(held.id(), held.digest()));
    Set<String> differing = new HashSet<>(unmatchedRows.keySet());
    differing.addAll(unmatchedRecords.keySet());
    // The rows are newer than the backlog, so what explains them may be further on in the log.
    return backlog.traces().keySet().containsAll(differing)
        || follower.readBacklog().traces().keySet().containsAll(differing);
  }

  Cursor cursor() {
    return cursor;
  }

  private long listRecords(Ownership ownership, String owner)
      throws IOException, InterruptedException {
    List<OfficeClient.Listed> slice = new ArrayList<>();
    office.list(cursor.sequence, SLICE, slice::add);
    for (OfficeClient.Listed held : slice) {
      source
          .rows()
          .id()
          .parts(held.id(), backlog.keyPlaces().size())
          .filter(key -> ownership.ownerOf(held).equals(owner) && backlog.log().surelyFinds(key))
          .ifPresent(key -> unmatchedRecords.put(held.id(), key));
    }
    return slice.size() < SLICE ? 0 : slice.getLast().sequence();
  }

  private List<String> readRows() throws SQLException, InterruptedException {
    try (Dialect.Session session = source.database().connect(false);
        Statement statement = source.database().beginReading(session.connection())) {
      From table = source.from(statement);
      List<String> last = readSlice(statement, table);
      List<List<String>> keys =
          unmatchedRecords.values().stream()
              .flatMap(key -> backlog.paddings().variants(key).stream())
              .filter(backlog.log()::canHold)
              .toList();
      for (From part : backlog.lookUps(table, keys)) {
        var _ = read(statement, part);
      }
      return last;
    }
  }

  /** MySQL cannot sort a row that is longer than its buffer. It then sorts only the keys. */
  private List<String> readSlice(Statement statement, From table) throws SQLException {
    From sorted = table.sliced(backlog.log().sliceAfter(cursor.key, SLICE));
    try {
      return read(statement, sorted);
    } catch (SQLException e) {
      if (e.getErrorCode() != OUT_OF_SORT_MEMORY) {
        throw e;
      }
    }
    List<String> last = walk(Rows.keysOf(statement, source, sorted), _ -> {});
    var _ = read(statement, table.sliced(backlog.log().sliceBetween(cursor.key, last, SLICE)));
    return last;
  }

  private List<String> read(Statement statement, From part) throws SQLException {
    return walk(new Rows(statement, source, part), this::note);
  }

  /** Returns the last key if the rows fill a slice. */
  private List<String> walk(Rows rows, Consumer<Rows> viewer) throws SQLException {
    try (rows) {
      List<String> last = List.of();
      int count = 0;
      for (; rows.next(); count++) {
        last = backlog.log().canHold(rows.key()) ? rows.key() : last;
        viewer.accept(rows);
      }
      return count < SLICE || last.equals(cursor.key) ? List.of() : last;
    }
  }

  private void note(Rows row) {
    try {
      String id = row.id();
      unmatchedRecords.remove(id);
      unmatchedRows.put(id, Fields.digest(row.record(id).fields()));
    } catch (NearjoinException skipped) {
      // A pass leaves the record of a bad row as it is.
    }
  }
}
