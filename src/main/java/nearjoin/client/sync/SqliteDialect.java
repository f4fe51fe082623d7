package nearjoin.client.sync;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import nearjoin.client.ingest.Columns.Numbers;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;

/** SQLite. */
record SqliteDialect(String url) implements Dialect {
  static final String SCHEME = "jdbc:sqlite:";

  /** This byte of the file's header is 2 in WAL mode. */
  private static final int WRITE_VERSION_OFFSET = 18;

  /** How long a pass that cannot make the -wal file waits for the application to make it. */
  private static final Duration WAIT_FOR_WAL = Duration.ofMinutes(1);

  /**
   * A reader of an idle database in WAL mode creates its -wal and -shm files and leaves them, and
   * the application's user may then be unable to write. So such a database is first read as a plain
   * file, without locks. A writer who comes meanwhile writes to the -wal file, and the read is good
   * unless a checkpoint has changed the database's own file. If one has, the next reading takes
   * locks, provided that it can leave no file that is not the owner's.
   */
  @Override
  public Session connect(Properties login, boolean again)
      throws SQLException, InterruptedException {
    if (!isInWalMode() || (again && makesFilesAsOwner())) {
      return locking();
    }
    boolean mayWait = again && !Files.isWritable(walFile().resolveSibling("."));
    long deadline = System.nanoTime() + (mayWait ? WAIT_FOR_WAL.toNanos() : 0);
    do {
      try {
        if (Files.exists(walFile())) {
          return locking();
        }
      } catch (SQLException e) {
        // The application may have closed, and removed its files, in between.
        if (!mayWait && Files.exists(walFile())) {
          throw e;
        }
      }
      Thread.sleep(1);
    } while (System.nanoTime() - deadline < 0);
    Optional<List<Object>> now = sizeAndTime();
    return new Session(
        open(SCHEME + file().toUri() + "?immutable=1"), () -> sizeAndTime().equals(now));
  }

  /** From its first read on, a connection keeps the -wal file from being removed. */
  private Session locking() throws SQLException {
    Connection connection = open(url);
    try (Statement statement = connection.createStatement()) {
      statement.execute("PRAGMA schema_version");
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
    return new Session(connection, () -> true);
  }

  /** Read-only, or a mistyped path would make a new, empty database. */
  private static Connection open(String url) throws SQLException {
    SQLiteConfig readOnly = new SQLiteConfig();
    readOnly.setReadOnly(true);
    return DriverManager.getConnection(url, readOnly.toProperties());
  }

  @Override
  public String address() {
    return SCHEME + file();
  }

  /** A column's declared type binds nothing, so each value is looked at. */
  @Override
  public Getter getter(Column column) {
    return column.typeName().equals("BLOB") ? (_, _) -> Unreadable.BYTES : SqliteDialect::value;
  }

  private static @Nullable Object value(ResultSet row, int column) throws SQLException {
    return switch (row.getObject(column)) {
      case null -> null;
      case byte[] _ -> Unreadable.BYTES;
      case String text -> Dialect.wasMended(row, column) ? Unreadable.BAD_TEXT : text;
      default -> new Numbers(row.getString(column));
    };
  }

  private Path file() {
    String name =
        url.substring(SCHEME.length()).replaceFirst("^file:", "").replaceFirst("\\?.*", "");
    return Path.of(name).toAbsolutePath().normalize();
  }

  private Path walFile() {
    try {
      return Path.of(file().toRealPath() + "-wal");
    } catch (IOException e) {
      throw Database.unreadable(file(), e);
    }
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

  private Optional<List<Object>> sizeAndTime() {
    try {
      BasicFileAttributes file = Files.readAttributes(file(), BasicFileAttributes.class);
      return Optional.of(List.of(file.size(), file.lastModifiedTime()));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
