package nearjoin.client.sync;

import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.function.Consumer;
import nearjoin.client.OfficeClient;
import nearjoin.client.sync.jdbc.From;
import nearjoin.records.sources.Checkpoint;
import org.jspecify.annotations.Nullable;

/**
 * The rows and records that one reading compares. A pass calls the methods in their order here. The
 * defaults are for a whole source that follows no log.
 */
interface Scope {
  Scope EVERYTHING = new Scope() {};

  default boolean isFull() {
    return true;
  }

  /** Whether each row that it leaves out is known to be unchanged. */
  default boolean isVerified() {
    return true;
  }

  default void list(OfficeClient office, Consumer<OfficeClient.Listed> consumer)
      throws IOException, InterruptedException {
    office.list(0, consumer);
  }

  /** As {@link SourceReader#read}. */
  default boolean read(SourceReader reader, Differences differences, boolean again)
      throws IOException, InterruptedException {
    return reader.read(again);
  }

  /** Whether the rows come from the server whose log was read. */
  default boolean holdsFor(Statement reading, String owner) throws SQLException {
    return true;
  }

  default List<From> parts(From whole) {
    return List.of(whole);
  }

  /** Is shown each row that has an id. */
  default void see(String id, Rows row) {}

  /** For the operator, once all rows are read. */
  default List<String> notes(Differences differences)
      throws SQLException, IOException, InterruptedException {
    return List.of();
  }

  default SyncPlan plan(Differences differences) {
    return differences.plan();
  }

  /**
   * Where the next pass may begin, once the office has saved all of this one.
   *
   * @param seen the office before it was listed
   * @param versions the pass's writes took at least so many sequence numbers
   */
  default @Nullable Checkpoint checkpoint(Differences sent, OfficeClient.Size seen, long versions)
      throws SQLException, InterruptedException {
    return null;
  }
}
