package nearjoin.client.sync;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import nearjoin.client.OfficeClient;
import nearjoin.client.OfficeClient.Listed;
import nearjoin.client.ingest.Uploader;
import nearjoin.client.ingest.guards.Findings;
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

  /** Running a statement costs more than inserting a row. */
  private static final int HELD_IN_A_STATEMENT = 200;

  private static final String DELETIONS = "SELECT id FROM ids WHERE NOT seen AND owner = ?";

  private static final String WRITES_OVER =
      " FROM writes WHERE (SELECT owner FROM ids WHERE ids.id = writes.id) = ? AND ";

  /** One owner's records: how many there are, and how many have a row. */
  record Share(long records, long withRow) {
    static final Share NONE = new Share(0, 0);

    Share plus(Share more) {
      return new Share(records + more.records, withRow + more.withRow);
    }
  }

  private record Held(Listed record, int owner) {}

  /** The file has their places in this list, which are shorter. An office has few. */
  private final List<String> owners = new ArrayList<>();

  private final List<Held> waiting = new ArrayList<>();
  private final Map<String, Share> shares = new HashMap<>();
  private final Findings clashes = new Findings();
  private final Connection scratch;
  private final PreparedStatement addHeld;
  private final PreparedStatement find;
  private final PreparedStatement markSeen;
  private final PreparedStatement markUnchanged;
  private final PreparedStatement addWrite;
  private final PreparedStatement addBadRow;
  private @Nullable String self;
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
      setup.execute(
          "CREATE TABLE ids (id TEXT PRIMARY KEY, digest INT, owner INT, seen INT) WITHOUT ROWID");
      setup.execute("CREATE TABLE writes (id TEXT, json BLOB, differs INT)");
      setup.execute("CREATE TABLE bad_rows (id TEXT)");
    }
    addHeld = insertionOf(HELD_IN_A_STATEMENT);
    find = scratch.prepareStatement("SELECT digest, owner, seen FROM ids WHERE id = ?");
    markSeen =
        scratch.prepareStatement(
            "INSERT INTO ids (id, seen) VALUES (?, TRUE) ON CONFLICT DO UPDATE SET seen = TRUE");
    markUnchanged =
        scratch.prepareStatement(
            "UPDATE ids SET seen = TRUE WHERE id = ? AND digest = ? AND owner = ? AND NOT seen");
    addWrite = scratch.prepareStatement("INSERT INTO writes VALUES (?, ?, ?)");
    addBadRow = scratch.prepareStatement("INSERT INTO bad_rows VALUES (?)");
  }

  void officeHolds(Listed record, String owner) {
    shares.merge(owner, new Share(1, 0), Share::plus);
    waiting.add(new Held(record, numberOf(owner)));
    if (waiting.size() == HELD_IN_A_STATEMENT) {
      insertWaiting(addHeld);
    }
  }

  /**
   * Comes between the last record and the first row, since only the database can tell its origin.
   */
  void rowsAreOf(String owner) {
    self = owner;
    if (!waiting.isEmpty()) {
      try (PreparedStatement rest = insertionOf(waiting.size())) {
        insertWaiting(rest);
      } catch (SQLException e) {
        throw failure(e);
      }
    }
  }

  /** The source's name and origin. */
  String self() {
    return Objects.requireNonNull(self);
  }

  /** A row that gives no valid record leaves the office's record of that id as it is. */
  void sourceHas(String id, @Nullable ValidRecord record) {
    try {
      if (record == null || !seeIfUnchanged(record)) {
        see(id, record);
      }
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  /** Whether the id's record is this source's own, and no row has been seen for it. */
  boolean wouldDelete(String id) {
    try {
      find.setString(1, id);
      try (ResultSet known = find.executeQuery()) {
        return known.next() && !known.getBoolean(3) && known.getInt(2) == numberOf(self());
      }
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  Share shareOf(String owner) {
    return shares.getOrDefault(owner, Share.NONE);
  }

  /** Makes another source's ids this one's. What was edited by hand still is. */
  void inherit(String source) throws SQLException {
    reassign(source);
    reassign(Ownership.editsOf(source), Ownership.editsOf(self()));
  }

  /** Leaves all of an owner's records as they are. */
  void skipRows(String owner, String reason) throws SQLException {
    skip(owner, "TRUE", reason);
  }

  void skipUnequalRows(String owner, String reason) throws SQLException {
    skip(owner, "differs", reason);
  }

  /** The rows that were skipped for others' records. */
  Findings clashes() {
    return clashes;
  }

  /** The ids whose rows would undo an edit by hand. */
  Findings undoneEdits() throws SQLException {
    Findings undone = new Findings();
    forEachWriteOver(Ownership.editsOf(self()), "differs", (id, _) -> undone.add("'" + id + "'"));
    return undone;
  }

  /** Makes an owner's records this source's own. */
  void reassign(String owner) throws SQLException {
    reassign(owner, self());
  }

  void reassign(String owner, String heir) throws SQLException {
    if (!shares.containsKey(owner)) {
      return;
    }
    try (PreparedStatement update =
        scratch.prepareStatement("UPDATE ids SET owner = ? WHERE owner = ?")) {
      update.setInt(1, numberOf(heir));
      update.setInt(2, numberOf(owner));
      update.executeUpdate();
    }
    shares.merge(heir, shareOf(owner), Share::plus);
    shares.remove(owner);
  }

  SyncPlan plan() {
    long withRow = shares.values().stream().mapToLong(Share::withRow).sum();
    long deleted = shareOf(self()).records - shareOf(self()).withRow;
    Share unowned = shareOf(Ownership.NOBODY).plus(shareOf(Ownership.editsOf(self())));
    return new SyncPlan(
        withRow + deleted, added, changed, deleted, unowned.records - unowned.withRow);
  }

  /** How many records are the source's own once all is sent. A bad row takes nobody's record. */
  long recordsAfterwards() throws SQLException {
    SyncPlan plan = plan();
    try (PreparedStatement others =
        scratch.prepareStatement(
            "SELECT count(*) FROM bad_rows JOIN ids USING (id) WHERE owner <> ?")) {
      others.setInt(1, numberOf(self()));
      ResultSet count = others.executeQuery();
      count.next();
      return plan.held() + plan.added() - plan.deleted() - count.getLong(1);
    }
  }

  /** Shows the id of each record that would be written or deleted. */
  void forEachId(Consumer<String> viewer) throws SQLException {
    try (PreparedStatement all =
        scratch.prepareStatement("SELECT id FROM writes UNION ALL " + DELETIONS)) {
      all.setInt(1, numberOf(self()));
      for (ResultSet each = all.executeQuery(); each.next(); ) {
        viewer.accept(each.getString(1));
      }
    }
  }

  void sendRows(Uploader uploader, OfficeClient office) throws SQLException, InterruptedException {
    try (Statement all = scratch.createStatement();
        ResultSet writes = all.executeQuery("SELECT json FROM writes")) {
      while (writes.next()) {
        uploader.putJson(writes.getBytes(1));
      }
    }
    claimRecordsOfBadRows(uploader, office);
  }

  /** A record that is taken over while its row is bad is claimed with the content that it has. */
  private void claimRecordsOfBadRows(Uploader uploader, OfficeClient office)
      throws SQLException, InterruptedException {
    try (PreparedStatement own =
        scratch.prepareStatement("SELECT id FROM bad_rows JOIN ids USING (id) WHERE owner = ?")) {
      own.setInt(1, numberOf(self()));
      for (ResultSet kept = own.executeQuery(); kept.next(); ) {
        Optional<byte[]> record = office.get(kept.getString(1));
        if (record.isPresent()) {
          uploader.putJson(record.get());
        }
      }
    }
    uploader.finish();
  }

  void sendDeletions(Uploader uploader) throws SQLException, InterruptedException {
    try (PreparedStatement own = scratch.prepareStatement(DELETIONS)) {
      own.setInt(1, numberOf(self()));
      for (ResultSet gone = own.executeQuery(); gone.next(); ) {
        uploader.delete(gone.getString(1));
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

  private int numberOf(String owner) {
    if (!owners.contains(owner)) {
      owners.add(owner);
    }
    return owners.indexOf(owner);
  }

  private PreparedStatement insertionOf(int records) throws SQLException {
    return scratch.prepareStatement(
        "INSERT OR FAIL INTO ids VALUES "
            + String.join(", ", Collections.nCopies(records, "(?, ?, ?, FALSE)")));
  }

  private void insertWaiting(PreparedStatement insertion) {
    try {
      int parameter = 0;
      for (Held held : waiting) {
        insertion.setString(++parameter, held.record.id());
        insertion.setLong(++parameter, held.record.digest());
        insertion.setInt(++parameter, held.owner);
      }
      insertion.executeUpdate();
      waiting.clear();
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  /** Nearly every row is as the source last sent it, and then takes only this one statement. */
  private boolean seeIfUnchanged(ValidRecord record) throws SQLException {
    if (!shares.containsKey(self())) {
      return false;
    }
    markUnchanged.setString(1, record.id());
    markUnchanged.setLong(2, Fields.digest(record.fields()));
    markUnchanged.setInt(3, numberOf(self()));
    int seen = markUnchanged.executeUpdate();
    shares.merge(self(), new Share(0, seen), Share::plus);
    return seen > 0;
  }

  /** A row is sent if it differs, or so that the office logs its record as this source's. */
  private void see(String id, @Nullable ValidRecord record) throws SQLException {
    boolean differs = record != null;
    boolean others = false;
    find.setString(1, id);
    try (ResultSet known = find.executeQuery()) {
      if (!known.next()) {
        added += differs ? 1 : 0;
      } else if (known.getBoolean(3)) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            "Two rows have the id '%s'. Name a unique column with --id-column, or several with --key."
                .formatted(id));
      } else {
        differs = record != null && known.getLong(1) != Fields.digest(record.fields());
        changed += differs ? 1 : 0;
        String owner = owners.get(known.getInt(2));
        shares.merge(owner, new Share(0, 1), Share::plus);
        others = !owner.equals(self);
      }
    }
    markSeen.setString(1, id);
    markSeen.executeUpdate();
    if (record == null && others) {
      addBadRow.setString(1, id);
      addBadRow.executeUpdate();
    } else if (record != null && (differs || others)) {
      addWrite.setString(1, id);
      addWrite.setBytes(2, record.toJson());
      addWrite.setBoolean(3, differs);
      addWrite.executeUpdate();
    }
  }

  private void skip(String owner, String condition, String reason) throws SQLException {
    if (shareOf(owner).withRow == 0) {
      return;
    }
    forEachWriteOver(
        owner,
        condition,
        (id, differs) -> {
          clashes.add("The row '%s' is skipped. %s".formatted(id, reason));
          changed -= differs ? 1 : 0;
          shares.merge(owner, new Share(-1, -1), Share::plus);
        });
    try (PreparedStatement drop = scratch.prepareStatement("DELETE" + WRITES_OVER + condition)) {
      drop.setInt(1, numberOf(owner));
      drop.executeUpdate();
    }
  }

  private void forEachWriteOver(String owner, String condition, BiConsumer<String, Boolean> viewer)
      throws SQLException {
    if (shareOf(owner).withRow == 0) {
      return;
    }
    try (PreparedStatement over =
        scratch.prepareStatement("SELECT id, differs" + WRITES_OVER + condition)) {
      over.setInt(1, numberOf(owner));
      for (ResultSet each = over.executeQuery(); each.next(); ) {
        viewer.accept(each.getString(1), each.getBoolean(2));
      }
    }
  }
}
