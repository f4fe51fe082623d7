package nearjoin.results.format;

import static nearjoin.common.codec.ByteReader.malformed;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.io.IOUtils;

/**
 * Keeps like values together, so that zstd can learn each kind by itself. The packed form is the
 * format version and, for each {@link Name} in order, the column's length and then its bytes with
 * their own length. If the two lengths differ, the bytes are zstd frames.
 */
public final class Columns {
  private static final int VERSION = 1;

  private Columns() {}

  public enum Name {
    STRUCTURE,
    RECORD_SETS,
    SEQUENCES,
    ID_LENGTHS,
    ID_TEXT,
    KINDS,
    FIRST_RECORDS,
    SECOND_RECORDS,
    UNIONS,
    DISTANCES,
    TOKENS,
    DIFFERENCE_COUNTS,
    MISSING,
    EXTRA,
    PARTNER_COUNTS,
    GROUPS
  }

  /** Covers the unpacked bytes, so that nodes with different zstd releases agree on it. */
  public static String digest(byte[] packed) {
    MessageDigest digest = Hashes.sha256();
    OutputStream digested = new DigestOutputStream(OutputStream.nullOutputStream(), digest);
    forEachColumn(
        packed,
        (_, length, plain) -> {
          digest.update(new ByteWriter().number(length).toBytes());
          IOUtils.copyLarge(plain, digested, 0, length);
        });
    return HexFormat.of().formatHex(digest.digest());
  }

  private interface ColumnSink {
    void accept(Name name, int length, InputStream plain) throws IOException;
  }

  private static void forEachColumn(byte[] input, ColumnSink sink) {
    ByteReader packed = new ByteReader(input);
    long version = packed.number();
    if (version != VERSION) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION,
          "This release reads results of version " + VERSION + "; found " + version + ".");
    }
    for (Name name : Name.values()) {
      int length = packed.below(PackedColumn.MAX_BYTES);
      InputStream stored = new ByteArrayInputStream(packed.bytes());
      try (InputStream plain =
          stored.available() == length ? stored : new ZstdInputStreamNoFinalizer(stored)) {
        sink.accept(name, length, plain);
      } catch (IOException e) {
        throw malformed("a column that zstd refuses (" + e.getMessage() + ")");
      }
    }
  }

  /** Where columns are written. */
  public interface Sink {
    ByteWriter column(Name name);

    default void recordSet(int[] ascending) {
      column(Name.RECORD_SETS).ascending(Arrays.stream(ascending).asLongStream().toArray());
    }
  }

  /** Where columns are read. */
  public interface Source {
    ByteReader column(Name name);

    /** How many items follow, each of which takes a byte or more of the named column. */
    default int countOf(Name name) {
      return column(Name.STRUCTURE).below(column(name).remaining() + 1);
    }

    default int[] recordSet(int records) {
      long[] values = column(Name.RECORD_SETS).ascending();
      for (int i = 0; i < values.length; i++) {
        if (values[i] >= records || (i > 0 && values[i] == values[i - 1])) {
          throw malformed("an unknown or repeated record");
        }
      }
      return Arrays.stream(values).mapToInt(Math::toIntExact).toArray();
    }
  }

  public static final class Writer implements Sink {
    private final Map<Name, PackedColumn> columns = new EnumMap<>(Name.class);

    public Writer() {
      for (Name name : Name.values()) {
        columns.put(name, new PackedColumn());
      }
    }

    @Override
    public ByteWriter column(Name name) {
      return Objects.requireNonNull(columns.get(name)).end();
    }

    public byte[] pack() {
      List<byte[]> pieces = new ArrayList<>(List.of(new ByteWriter().number(VERSION).toBytes()));
      columns.values().forEach(column -> pieces.addAll(column.pieces()));
      ByteBuffer whole = ByteBuffer.allocate(PackedColumn.sizeOf(pieces));
      pieces.forEach(whole::put);
      return whole.array();
    }
  }

  public static final class Reader implements Source {
    private final Map<Name, ByteReader> columns = new EnumMap<>(Name.class);

    /** Memory grows with what a frame really yields, not with what it claims. */
    public Reader(byte[] packed) {
      forEachColumn(
          packed,
          (name, length, plain) -> columns.put(name, new ByteReader(plain.readNBytes(length))));
    }

    @Override
    public ByteReader column(Name name) {
      return Objects.requireNonNull(columns.get(name));
    }
  }
}
