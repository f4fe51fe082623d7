package nearjoin.client.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;

/** SQLite. */
record SqliteDialect(String url) implements Dialect {
  static final String SCHEME = "jdbc:sqlite:";

  /** This byte of the file's header is 2 in WAL mode. */
  private static final int WRITE_VERSION_OFFSET = 18;

  /**
   * A reader of an idle database in WAL mode creates its -wal and -shm files and leaves them, and
   * the application's user may then be unable to write. So such a database is read as a plain file,
   * without locks. A writer who comes meanwhile writes to the -wal file, and the read is good
   * unless a checkpoint has changed the database's own file.
   */
  @Override
  public Session connect(Properties login) throws SQLException {
    // Otherwise a mistyped path would make a new, empty database.
    SQLiteConfig readOnly = new SQLiteConfig();
    readOnly.setReadOnly(true);
    Optional<List<Object>> before = sizeAndTime();
    if (before.isEmpty() || !isIdleInWalMode()) {
      return new Session(DriverManager.getConnection(url, readOnly.toProperties()), () -> true);
    }
    return new Session(
        DriverManager.getConnection(
            SCHEME + file().toUri() + "?immutable=1", readOnly.toProperties()),
        () -> sizeAndTime().equals(before));
  }

  @Override
  public String address() {
    return SCHEME + file();
  }

  /** A column's declared type binds nothing, so each value is looked at. */
  @Override
  public Getter getter(int type, String typeName) {
    return typeName.equals("BLOB") ? Dialect.super.getter(type, typeName) : SqliteDialect::value;
  }

  private static @Nullable Object value(ResultSet row, int column) throws SQLException {
    return switch (row.getObject(column)) {
      case null -> null;
      case byte[] _ -> Unreadable.BYTES;
      case String text ->
          text.indexOf('\uFFFD') < 0 || Arrays.equals(text.getBytes(UTF_8), row.getBytes(column))
              ? text
              : Unreadable.BAD_TEXT;
      default -> row.getString(column);
    };
  }

  private Path file() {
    String name =
        url.substring(SCHEME.length()).replaceFirst("^file:", "").replaceFirst("\\?.*", "");
    return Path.of(name).toAbsolutePath().normalize();
  }

  private boolean isIdleInWalMode() {
    try {
      if (Files.exists(Path.of(file().toRealPath() + "-wal"))) {
        return false;
      }
      try (InputStream header = Files.newInputStream(file())) {
        header.skipNBytes(WRITE_VERSION_OFFSET);
        return header.read() == 2;
      }
    } catch (IOException theDriverWillSayWhy) {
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
