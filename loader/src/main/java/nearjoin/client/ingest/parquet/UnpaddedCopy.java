package nearjoin.client.ingest.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.Zstd;
import dev.hardwood.InputFile;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.PageHeaderWriter;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import nearjoin.client.ingest.files.PinnedFile;
import net.jpountz.lz4.LZ4Factory;
import org.apache.commons.io.IOUtils;
import org.xerial.snappy.Snappy;

/**
 * A file from fastparquet without the eight zeros that end each data page, which other readers pass
 * over and ours refuses. It still checks that each page ends with its last value, so no value can
 * be cut off unseen. The copy has no name, and goes with this object or the process.
 */
final class UnpaddedCopy implements InputFile {
  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
  private static final byte[] PADDING = new byte[8];

  private final FileChannel copy =
      FileChannel.open(Files.createTempFile("nearjoin", ""), READ, WRITE, DELETE_ON_CLOSE);
  private final OutputStream out = Channels.newOutputStream(copy);
  private final PinnedFile file;

  UnpaddedCopy(PinnedFile file, FileMetaData table) throws IOException {
    this.file = file;
    try {
      write(table);
    } catch (Throwable e) {
      copy.close();
      throw e;
    }
  }

  /** The library has no type for this failure. */
  static boolean mends(RuntimeException failure) {
    return String.valueOf(failure.getMessage()).endsWith("leftover bytes: " + PADDING.length);
  }

  @Override
  public void open() {}

  @Override
  public synchronized ByteBuffer readRange(long offset, int length) throws IOException {
    ByteBuffer range = ByteBuffer.allocate(length);
    IOUtils.readFully(copy.position(offset), range);
    return range.flip();
  }

  @Override
  public long length() throws IOException {
    return copy.size();
  }

  @Override
  public String name() {
    return String.valueOf(file.path().getFileName());
  }

  @Override
  public void close() throws IOException {
    copy.close();
  }

  private void write(FileMetaData table) throws IOException {
    out.write(MAGIC);
    List<RowGroup> groups = new ArrayList<>();
    for (RowGroup group : table.rowGroups()) {
      List<ColumnChunk> chunks = new ArrayList<>();
      for (ColumnChunk chunk : group.columns()) {
        chunks.add(new ColumnChunk(write(chunk.metaData()), null, null, null, null, null));
      }
      groups.add(new RowGroup(chunks, group.totalByteSize(), group.numRows()));
    }
    var writer = new ThriftCompactWriter();
    FileMetaDataWriter.write(
        writer,
        new FileMetaData(
            table.version(),
            table.schema(),
            table.numRows(),
            groups,
            Map.of(),
            table.createdBy(),
            List.of()));
    byte[] footer = writer.toByteArray();
    out.write(footer);
    out.write(
        ByteBuffer.allocate(Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(footer.length)
            .array());
    out.write(MAGIC);
  }

  private ColumnMetaData write(ColumnMetaData chunk) throws IOException {
    long start = copy.position();
    for (Page page : Page.allOf(chunk, file)) {
      PageHeader header = page.header();
      byte[] stored = file.read(page.offset(), header.compressedPageSize());
      if (header.crc() != null && header.crc() != checksumOf(stored)) {
        throw new IOException("a page of '" + chunk.pathInSchema() + "' fails its checksum");
      }
      write(header, unpacked(stored, chunk.codec(), header.uncompressedPageSize()));
    }
    return new ColumnMetaData(
        chunk.type(),
        chunk.encodings(),
        chunk.pathInSchema(),
        CompressionCodec.ZSTD,
        chunk.numValues(),
        chunk.totalUncompressedSize(),
        copy.position() - start,
        Map.of(),
        start,
        null,
        null,
        null,
        null,
        null,
        List.of(),
        null);
  }

  private void write(PageHeader header, byte[] body) throws IOException {
    DataPageHeader data = header.dataPageHeader();
    int end = header.uncompressedPageSize();
    int size = data == null ? end : end - PADDING.length;
    if (data == null
        ? header.dictionaryPageHeader() == null
        : size < 0 || !Arrays.equals(body, size, end, PADDING, 0, PADDING.length)) {
      throw new IOException("only some of its pages end in spare bytes");
    }
    byte[] packed = Zstd.compress(Arrays.copyOf(body, size), 1);
    var head = new ThriftCompactWriter();
    if (data == null) {
      PageHeaderWriter.writeDictionaryPageV1(
          head,
          header.dictionaryPageHeader().numValues(),
          size,
          packed.length,
          checksumOf(packed),
          Encoding.PLAIN);
    } else {
      PageHeaderWriter.writeDataPageV1(
          head, data.numValues(), size, packed.length, checksumOf(packed), data.encoding());
    }
    out.write(head.toByteArray());
    out.write(packed);
  }

  private static byte[] unpacked(byte[] page, CompressionCodec codec, int size) throws IOException {
    return switch (codec) {
      case UNCOMPRESSED -> page;
      case SNAPPY -> Snappy.uncompress(page);
      case ZSTD -> Zstd.decompress(page, size);
      case LZ4, LZ4_RAW -> LZ4Factory.safeInstance().safeDecompressor().decompress(page, size);
      case GZIP -> {
        try (var bytes = new GZIPInputStream(new ByteArrayInputStream(page))) {
          yield bytes.readAllBytes();
        }
      }
      default -> throw new IOException("it is compressed with " + codec);
    };
  }

  private static int checksumOf(byte[] bytes) {
    var checksum = new CRC32();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
