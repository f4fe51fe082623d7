package nearjoin.client.sync;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import nearjoin.client.ingest.Uploader;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;

/**
 * What must change for the office to equal the source: first told what the office holds, then each
 * row. It lives in a temporary SQLite database, so memory does not grow with the rows. SQLite
 * unlinks that file on opening it, so not even a crash leaves records behind.
 */
final class Differences implements AutoCloseable {
  private static final int CACHE_KIB = 64 * 1024;

  private final Connection scratch;
  private final PreparedStatement addHeld;
  private final PreparedStatement find;
  private final PreparedStatement markSeen;
  private final PreparedStatement addWrite;
  private long held;
  private long heldAndSeen;
  private long added;
  private long changed;

  Differences() throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.setJournalMode(SQLiteConfig.JournalMode.OFF);
    config.setCacheSize(-CACHE_KIB);
    config.setGetGeneratedKeys(false);
    scratch = config.createConnection("jdbc:sqlite:file:");
    scratch.setAutoCommit(false);
    try (Statement setup = scratch.createStatement()) {
      setup.execute("CREATE TABLE ids (id TEXT PRIMARY KEY, digest INT, seen INT) WITHOUT ROWID");
      setup.execute("CREATE TABLE writes (json BLOB)");
    }
    addHeld = scratch.prepareStatement("INSERT INTO ids VALUES (?, ?, FALSE)");
    find = scratch.prepareStatement("SELECT digest, seen FROM ids WHERE id = ?");
    markSeen = scratch.prepareStatement("REPLACE INTO ids VALUES (?, NULL, TRUE)");
    addWrite = scratch.prepareStatement("INSERT INTO writes VALUES (?)");
  }

  void officeHolds(String id, long digest) {
    try {
      addHeld.setString(1, id);
      addHeld.setLong(2, digest);
      addHeld.executeUpdate();
      held++;
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  /** A row that gives no valid record leaves the office's record of that id as it is. */
  void sourceHas(String id, @Nullable ValidRecord record) {
    try {
      Long heldDigest = see(id);
      if (heldDigest != null) {
        heldAndSeen++;
      }
      if (record != null && (heldDigest == null || heldDigest != Fields.digest(record.fields()))) {
        addWrite.setBytes(1, record.toJson());
        addWrite.executeUpdate();
        if (heldDigest == null) {
          added++;
        } else {
          changed++;
        }
      }
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  SyncPlan plan() {
    return new SyncPlan(held, added, changed, held - heldAndSeen);
  }

  /** Deletions go last, so that a record whose id changed is never absent. */
  void sendTo(Uploader uploader) throws SQLException, InterruptedException {
    try (Statement statement = scratch.createStatement()) {
      try (ResultSet writes = statement.executeQuery("SELECT json FROM writes")) {
        while (writes.next()) {
          uploader.putJson(writes.getBytes(1));
        }
      }
      try (ResultSet gone = statement.executeQuery("SELECT id FROM ids WHERE NOT seen")) {
        while (gone.next()) {
          uploader.delete(gone.getString(1));
        }
      }
    }
    uploader.finish();
  }

  @Override
  public void close() throws SQLException {
    scratch.close();
  }

  static NearjoinException failure(SQLException cause) {
    return new NearjoinException(
        ErrorCode.DISK_FAILED,
        "The temporary file failed; SQLITE_TMPDIR chooses its folder. " + cause.getMessage(),
        cause);
  }

  /** Marks the id as seen in the source, and returns the digest that the office has for it. */
  private @Nullable Long see(String id) throws SQLException {
    Long digest = null;
    find.setString(1, id);
    try (ResultSet known = find.executeQuery()) {
      if (known.next()) {
        if (known.getBoolean(2)) {
          throw new NearjoinException(
              ErrorCode.BAD_INPUT,
              "Two rows have the id '%s'. Name a unique column with --id-column.".formatted(id));
        }
        digest = known.getLong(1);
      }
    }
    markSeen.setString(1, id);
    markSeen.executeUpdate();
    return digest;
  }
}
