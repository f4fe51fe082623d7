package nearjoin.client.ingest.parquet;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import nearjoin.client.ingest.files.EntryReader;
import nearjoin.client.ingest.files.HeapShare;
import nearjoin.client.ingest.files.PinnedFile;
import nearjoin.client.ingest.files.Unreadable;
import nearjoin.client.ingest.rows.Columns;
import nearjoin.client.ingest.rows.RowOptions;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** The records of a Parquet file: one for each row, whose number stands for a line's. */
public final class ParquetReader implements EntryReader<ValidRecord> {
  private static final String FORMAT = "Parquet";

  /** It has no threads, since offices' files are read side by side already. */
  private static final HardwoodContext CONTEXT = HardwoodContext.create(0);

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

  private final ParquetFileReader table;
  private final HeapShare heap;
  private final RowReader rows;
  private final List<ParquetValues> values;
  private final Columns columns;

  /** The columns that are read, in order. */
  private final int[] used;

  private long count;

  private ParquetReader(PinnedFile file, RowOptions options) throws IOException {
    table = ParquetFileReader.open(new PinnedInput(file), CONTEXT);
    List<SchemaNode> all = table.getFileSchema().getRootNode().children();
    values = all.stream().map(ParquetValues::new).toList();
    columns = new Columns(all.stream().map(it -> it.name().strip()).toList(), options);
    used = IntStream.range(0, all.size()).filter(columns::uses).toArray();
    String[] names = IntStream.of(used).mapToObj(at -> all.get(at).name()).toArray(String[]::new);
    heap =
        HeapShare.of(
            "The file's largest row group",
            table.getFileMetaData().rowGroups().stream()
                .mapToLong(ParquetReader::bytesOf)
                .max()
                .orElse(0));
    try {
      rows =
          used.length == all.size()
              ? table.rowReader()
              : table.buildRowReader().projection(ColumnProjection.columns(names)).build();
    } catch (Throwable e) {
      heap.close();
      throw e;
    }
  }

  private static long bytesOf(RowGroup group) {
    return group.columns().stream().mapToLong(it -> it.metaData().totalCompressedSize()).sum();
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
    List<@Nullable Object> cells = new ArrayList<>(Collections.nCopies(values.size(), ""));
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
    all.addAll(columns.notesOnKey());
    return all;
  }

  @Override
  public void close() throws IOException {
    try (heap;
        table) {
      rows.close();
    }
  }
}
