package nearjoin.client.sync.sqlite;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import nearjoin.client.ingest.files.FileStamp;
import nearjoin.client.sync.jdbc.Dialect;
import nearjoin.client.sync.jdbc.From;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;
import org.sqlite.Collation;

/** A connection to a SQLite file, over which an export may be copied in spite of any lock. */
final class SqliteSession implements Dialect.Session {
  private static final Pattern MISSING_COLLATION =
      Pattern.compile("no such collation sequence: (.+)\\)$");

  /** A file that checkpoints write to, as it was before the first read. */
  record Checkpointed(Path file, Optional<FileStamp> stamp) {
    Checkpointed(Path file) {
      this(file, FileStamp.of(file));
    }
  }

  private final Connection connection;
  private final BooleanSupplier unchanged;
  private final @Nullable Checkpointed checkpointed;
  private final Closeable lock;
  private List<String> schema = List.of();
  private @Nullable String calledCollation;

  private SqliteSession(
      Connection connection,
      BooleanSupplier unchanged,
      @Nullable Checkpointed checkpointed,
      Closeable lock) {
    this.connection = connection;
    this.unchanged = unchanged;
    this.checkpointed = checkpointed;
    this.lock = lock;
  }

  /** For a file in which any change spoils the reading. */
  static SqliteSession ofStillFile(
      Connection connection, BooleanSupplier unchanged, Closeable lock) {
    return new SqliteSession(connection, unchanged, null, lock);
  }

  static SqliteSession inWalMode(Checkpointed file, Connection connection, Closeable lock) {
    return new SqliteSession(connection, () -> true, file, lock);
  }

  @Override
  public Connection connection() {
    return connection;
  }

  @Override
  public boolean unchanged() {
    return unchanged.getAsBoolean();
  }

  /**
   * SQLite wants a subquery's collations even if it compares nothing, and only the application has
   * its own. So each gets a stand-in, and the reading counts if none was called.
   */
  @Override
  public void beforeRows(Statement statement, From from) throws SQLException {
    if (checkpointed != null) {
      schema = schema(statement);
    }
    for (Set<String> missing = new HashSet<>(); ; ) {
      try {
        connection.prepareStatement("SELECT * FROM " + from.sql() + " source").close();
        return;
      } catch (SQLException e) {
        Matcher name = MISSING_COLLATION.matcher(String.valueOf(e.getMessage()));
        if (!name.find() || !missing.add(name.group(1))) {
          throw e;
        }
        standInFor(name.group(1));
      }
    }
  }

  /**
   * A checkpoint changes the file just as a copy does, but leaves what the transaction sees as it
   * was. So a changed file is read again in the same transaction, past the cache.
   */
  @Override
  public boolean afterRows(Statement statement, Dialect.SecondRun secondRun) throws SQLException {
    if (calledCollation != null) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          """
          The query compares or sorts text by the collation %s, which only the database's application \
          has, so nothing was changed. Put COLLATE BINARY or COLLATE NOCASE after that column."""
              .formatted(calledCollation));
    }
    if (checkpointed == null || FileStamp.of(checkpointed.file).equals(checkpointed.stamp)) {
      return true;
    }
    statement.execute("PRAGMA shrink_memory");
    if (!secondRun.givesTheSameRows()) {
      return false;
    }
    // The schema's first page stays cached until the transaction ends.
    connection.rollback();
    statement.execute("PRAGMA shrink_memory");
    return schema(statement).equals(schema);
  }

  @Override
  public void close() throws SQLException {
    try (lock) {
      connection.close();
    } catch (IOException e) {
      throw new SQLException(e);
    }
  }

  private void standInFor(String name) throws SQLException {
    Collation.create(
        connection,
        name,
        new Collation() {
          @Override
          protected int xCompare(String one, String other) {
            calledCollation = name;
            return one.compareTo(other);
          }
        });
  }

  private static List<String> schema(Statement statement) throws SQLException {
    List<String> entries = new ArrayList<>();
    try (ResultSet each =
        statement.executeQuery("SELECT rootpage || ' ' || sql FROM sqlite_schema")) {
      while (each.next()) {
        entries.add(each.getString(1));
      }
    }
    return entries;
  }
}
