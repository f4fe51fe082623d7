package nearjoin.client.ingest.parquet;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import nearjoin.client.ingest.files.EntryReader;
import nearjoin.client.ingest.files.HeapShare;
import nearjoin.client.ingest.files.PinnedFile;
import nearjoin.client.ingest.files.Unreadable;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.Columns;
import nearjoin.records.rows.RowOptions;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** The records of a Parquet file: one for each row, whose number stands for a line's. */
public final class ParquetReader implements EntryReader<ValidRecord> {
  private static final String FORMAT = "Parquet";

  /** It has no threads, since offices' files are read side by side already. */
  private static final HardwoodContext CONTEXT = HardwoodContext.create(0);

  /** Of the longest records, so many take 32 MB. */
  private static final int BATCH_ROWS = 128;

  /** A larger chunk is worth a look at its pages. */
  private static final int SMALL_CHUNK_BYTES = 1 << 20;

  /**
   * It warns of metadata that nobody here reads. The field keeps the logger and its level alive.
   */
  private static final Logger LIBRARY_LOG =
      Logger.getLogger("dev.hardwood.internal.thrift.ThriftCompactReader");

  static {
    // The library reckons 16 bytes for any text, and has no other way to size a row reader's batch.
    System.setProperty("hardwood.internal.batchSize", Integer.toString(BATCH_ROWS));
    LIBRARY_LOG.setLevel(Level.SEVERE);
  }

  private record PinnedInput(PinnedFile file) implements InputFile {
    @Override
    public void open() {}

    @Override
    public ByteBuffer readRange(long offset, int length) throws IOException {
      return ByteBuffer.wrap(file.read(offset, length));
    }

    @Override
    public long length() {
      return file.size();
    }

    @Override
    public String name() {
      return String.valueOf(file.path().getFileName());
    }

    @Override
    public void close() {}
  }

  private ParquetFileReader table;
  private final HeapShare heap;
  private final RowReader rows;
  private final List<ParquetValues> values;
  private final NestedColumns nested;
  private final Columns columns;

  /** Its column is the last. */
  private final Optional<RangeIndex> index;

  private final Optional<String> noteOnIndex;

  /** The columns that are read, in order. */
  private final int[] used;

  private long count;

  private ParquetReader(PinnedFile file, RowOptions options) throws IOException {
    table = ParquetFileReader.open(new PinnedInput(file), CONTEXT);
    List<SchemaNode> all = table.getFileSchema().getRootNode().children();
    WriterNotes writer = WriterNotes.of(table.getFileMetaData().keyValueMetadata());
    nested = new NestedColumns(all, options);
    values = all.stream().map(it -> new ParquetValues(it, writer, nested::isExcluded)).toList();
    List<String> names = new ArrayList<>(nested.names());
    long rowCount = table.getFileMetaData().numRows();
    noteOnIndex = writer.index().flatMap(it -> it.whyLeftOut(names, rowCount));
    index = noteOnIndex.isEmpty() ? writer.index() : Optional.empty();
    index.ifPresent(it -> names.add(it.name()));
    columns = new Columns(names, options);
    used = nested.usedBy(columns);
    // The library needs a column to step through the rows, even if only the index is wanted.
    String[] read =
        (used.length == 0 ? IntStream.of(0) : IntStream.of(used))
            .mapToObj(at -> all.get(at).name())
            .toArray(String[]::new);
    long most = 0;
    for (RowGroup group : table.getFileMetaData().rowGroups()) {
      most = Math.max(most, bytesOf(group, Set.copyOf(List.of(read)), file));
    }
    heap = HeapShare.of("The file's largest row group", most);
    try {
      rows =
          rowsOf(
              file,
              used.length == all.size() ? ColumnProjection.all() : ColumnProjection.columns(read));
    } catch (Throwable e) {
      heap.close();
      table.close();
      throw e;
    }
  }

  private RowReader rowsOf(PinnedFile file, ColumnProjection wanted) throws IOException {
    try {
      RowReader reader = table.buildRowReader().projection(wanted).build();
      var _ = reader.hasNext();
      return reader;
    } catch (RuntimeException e) {
      if (!UnpaddedCopy.mends(e)) {
        throw e;
      }
      var metadata = table.getFileMetaData();
      table.close();
      table = ParquetFileReader.open(new UnpaddedCopy(file, metadata), CONTEXT);
      return table.buildRowReader().projection(wanted).build();
    }
  }

  /** The library holds these columns as they are stored, and some of their pages unpacked. */
  private static long bytesOf(RowGroup group, Set<String> columns, PinnedFile file)
      throws IOException {
    long bytes = 0;
    for (ColumnChunk column : group.columns()) {
      ColumnMetaData chunk = column.metaData();
      String name = chunk.pathInSchema().elements().getFirst();
      if (columns.contains(name)) {
        if (chunk.codec().name().matches("BROTLI|LZO")) {
          throw new NearjoinException(
              ErrorCode.BAD_INPUT,
              "The column '%s' is compressed with %s. Export the file with Snappy, gzip, zstd or LZ4."
                  .formatted(name, chunk.codec()));
        }
        bytes += chunk.totalCompressedSize() + unpackedBytesOf(chunk, file);
      }
    }
    return bytes;
  }

  /** Its dictionary, the page that is being read, and the next. */
  private static long unpackedBytesOf(ColumnMetaData chunk, PinnedFile file) throws IOException {
    if (chunk.totalUncompressedSize() <= SMALL_CHUNK_BYTES) {
      return chunk.totalUncompressedSize();
    }
    return Page.allOf(chunk, file).stream()
        .map(it -> it.header().uncompressedPageSize())
        .sorted(Comparator.reverseOrder())
        .limit(3)
        .mapToLong(it -> it)
        .sum();
  }

  public static EntryReader<ValidRecord> open(PinnedFile file, RowOptions options) {
    try {
      return new ParquetReader(file, options);
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      throw Unreadable.as(FORMAT, e);
    }
  }

  @Override
  public @Nullable Entry<ValidRecord> next() {
    long number = ++count;
    List<@Nullable Object> cells = new ArrayList<>(Collections.nCopies(nested.names().size(), ""));
    int chars = 0;
    try {
      if (!rows.hasNext()) {
        return null;
      }
      rows.next();
      for (int field = 0; field < used.length; field++) {
        Object cell = values.get(used[field]).cellOf(rows, field);
        cells.set(used[field], cell);
        chars +=
            String.valueOf(cell instanceof Columns.Numbers(Object text) ? text : cell).length();
      }
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      throw Unreadable.as(FORMAT, e);
    }
    nested.lift(cells);
    index.ifPresent(it -> cells.add(it.cellOf(number)));
    Supplier<ValidRecord> parser = () -> columns.toRecord(columns.id(cells, number), cells);
    return new Entry<>(number, chars + used.length, parser);
  }

  @Override
  public long line() {
    return count;
  }

  @Override
  public IdSource idSource() {
    return IdSource.NAMED_COLUMN;
  }

  @Override
  public List<String> lackingColumns() {
    return columns.lacking();
  }

  @Override
  public boolean hasHeader() {
    return true;
  }

  @Override
  public List<String> notes() {
    List<String> all = new ArrayList<>(columns.notesOnHeader());
    noteOnIndex.ifPresent(all::add);
    all.addAll(columns.notesOnKey());
    return all;
  }

  @Override
  public void close() throws IOException {
    try (heap;
        var _ = table) {
      rows.close();
    }
  }
}
