package nearjoin.client.sync.sqlite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import nearjoin.client.ingest.files.FileStamp;
import nearjoin.client.sync.jdbc.Column;
import nearjoin.client.sync.jdbc.DatabaseFailure;
import nearjoin.client.sync.jdbc.Dialect;
import nearjoin.client.sync.jdbc.Machine;
import nearjoin.client.sync.jdbc.ServerUrl;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.Columns;
import nearjoin.records.rows.Columns.Numbers;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;

/** SQLite. */
public record SqliteDialect(String url) implements Dialect {
  public static final String SCHEME = "jdbc:sqlite:";

  /** This byte of the file's header is 2 in WAL mode. */
  private static final int WRITE_VERSION_OFFSET = 18;

  /** How long a pass waits for the application to make its files, or to let go of the database. */
  private static final int WAIT_MILLIS = 30_000;

  @Override
  public Session connect(Properties login, boolean again)
      throws SQLException, InterruptedException {
    if (!isInWalMode()) {
      return connectWithoutWal();
    } else if (again && makesFilesAsOwner()) {
      return inWalMode(() -> {});
    }
    try {
      SqliteSharedLock lock = new SqliteSharedLock(file());
      try {
        return connectUnder(lock, again);
      } catch (IOException | SQLException | InterruptedException | RuntimeException e) {
        lock.close();
        throw e;
      }
    } catch (IOException e) {
      throw DatabaseFailure.unreadable(file(), e);
    }
  }

  /**
   * SQLite writes nothing to the file while a transaction reads it, so a change is a copy that
   * ignores the lock. A file that is renamed into its place leaves the one that is read as it is.
   */
  private Session connectWithoutWal() throws SQLException {
    Connection connection = locking(/* inTransaction= */ true);
    Optional<FileStamp> before = FileStamp.of(file());
    Optional<Object> inode = inode();
    return SqliteSession.ofStillFile(
        connection, () -> FileStamp.of(file()).equals(before) || !inode().equals(inode), () -> {});
  }

  /**
   * A reader of an idle database in WAL mode creates its -wal and -shm files and leaves them, and
   * the application's user may then be unable to write. So SQLite is let near those files only if
   * they are there, and the lock keeps them there. Otherwise the database is read as a plain file.
   * A writer who comes meanwhile writes to the -wal file, and the reading is good unless it makes a
   * checkpoint. After that, the next reading waits for its files.
   */
  private Session connectUnder(SqliteSharedLock lock, boolean again)
      throws IOException, SQLException, InterruptedException {
    long deadline = System.nanoTime() + Duration.ofMillis(waitMillis()).toNanos();
    while (true) {
      boolean late = System.nanoTime() - deadline > 0;
      if (lock.tryToHold()) {
        Optional<FileStamp> before = FileStamp.of(file());
        if (!exists("-wal")) {
          if (!again || late) {
            Connection plain = open(SCHEME + file().toUri() + "?immutable=1");
            return SqliteSession.ofStillFile(
                plain, () -> FileStamp.of(file()).equals(before), lock);
          }
        } else if (exists("-shm") || makesFilesAsOwner()) {
          return inWalMode(lock);
        }
      }
      if (late) {
        throw new NearjoinException(
            ErrorCode.NOT_READY,
            "The database is locked, or has a -wal file without its -shm file, so nothing was changed.");
      }
      Thread.sleep(1);
    }
  }

  private Session inWalMode(Closeable lock) throws SQLException {
    var before = new SqliteSession.Checkpointed(file());
    return SqliteSession.inWalMode(before, locking(/* inTransaction= */ false), lock);
  }

  /** From its first read on, a connection keeps the -wal file from being removed. */
  private Connection locking(boolean inTransaction) throws SQLException {
    Connection connection = open(url);
    try (Statement statement = connection.createStatement()) {
      connection.setAutoCommit(!inTransaction);
      statement.execute("PRAGMA schema_version");
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
    return connection;
  }

  /** Read-only, or a mistyped path would make a new, empty database. */
  private Connection open(String address) throws SQLException {
    SQLiteConfig readOnly = new SQLiteConfig();
    readOnly.setReadOnly(true);
    readOnly.setBusyTimeout(waitMillis());
    return DriverManager.getConnection(address, readOnly.toProperties());
  }

  /** The driver lets its own default override the URL's. */
  private int waitMillis() {
    Optional<String> given = new ServerUrl(url).option("busy_timeout");
    if (given.isPresent() && !given.get().matches("[0-9]{1,9}")) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "busy_timeout is a number of milliseconds; found '" + given.get() + "'.");
    }
    return given.map(Integer::parseInt).orElse(WAIT_MILLIS);
  }

  /** A source's name follows from it, so it stays as written, escapes included. */
  @Override
  public String address() {
    String name = url.substring(SCHEME.length()).replaceFirst("^file:", "");
    return SCHEME + absolute(name.replaceFirst("\\?.*", ""));
  }

  /**
   * The folder tells containers apart that mount other data at one path. The file itself would not
   * do, since an export may replace it every night.
   */
  @Override
  public List<String> origin(Statement statement) {
    List<String> facts = new ArrayList<>(Machine.identity());
    try {
      facts.add(Files.getAttribute(file().resolveSibling("."), "unix:ino").toString());
    } catch (IOException e) {
      throw DatabaseFailure.unreadable(file(), e);
    }
    return facts;
  }

  /** In a subquery, a view or a table made from a query, the second {@code x} is {@code x:1}. */
  @Override
  public List<String> asWritten(List<String> names) {
    List<String> written = new ArrayList<>();
    for (String name : names) {
      String stem = name.replaceFirst(":[0-9]+\\z", "");
      written.add(Columns.isAmong(stem, written) ? stem : name);
    }
    return written;
  }

  /** A column's declared type binds nothing, so each value is looked at. */
  @Override
  public Getter getter(Column column) {
    return column.typeName().equals("BLOB") ? (_, _) -> Unreadable.BYTES : SqliteDialect::value;
  }

  @Override
  public Getter keyGetter(Column column) {
    return (row, at) ->
        row.getObject(at) instanceof byte[] bytes ? Dialect.hex(bytes) : value(row, at);
  }

  private static @Nullable Object value(ResultSet row, int column) throws SQLException {
    return switch (row.getObject(column)) {
      case null -> null;
      case byte[] _ -> Unreadable.BYTES;
      case String text -> Dialect.wasMended(text, row, column) ? Unreadable.BAD_TEXT : text;
      default -> new Numbers(row.getString(column));
    };
  }

  /**
   * SQLite takes URIs that {@link java.net.URI} refuses, as with a space or a lone percent sign.
   */
  private Path file() {
    String name = url.substring(SCHEME.length()).replaceFirst("\\?.*", "");
    if (!name.startsWith("file:")) {
      return absolute(name);
    }
    String path = name.replaceFirst("^file:(//localhost(?=/))?", "").replaceFirst("#.*", "");
    return absolute(
        URLDecoder.decode(
            path.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8));
  }

  private static Path absolute(String name) {
    return Path.of(name).toAbsolutePath().normalize();
  }

  private boolean exists(String suffix) throws IOException {
    return Files.exists(Path.of(file().toRealPath() + suffix));
  }

  private boolean isInWalMode() {
    try (InputStream header = Files.newInputStream(file())) {
      header.skipNBytes(WRITE_VERSION_OFFSET);
      return header.read() == 2;
    } catch (IOException theDriverWillSayWhy) {
      return false;
    }
  }

  /** Run by root, SQLite gives the files that it makes to the database's owner. */
  private boolean makesFilesAsOwner() {
    try {
      String user = System.getProperty("user.name");
      return user.equals("root") || user.equals(Files.getOwner(file()).getName());
    } catch (IOException e) {
      return false;
    }
  }

  private Optional<Object> inode() {
    try {
      return Optional.of(Files.getAttribute(file(), "unix:ino"));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
