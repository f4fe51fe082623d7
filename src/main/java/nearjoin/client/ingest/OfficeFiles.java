package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** One office's files: records to write, and then ids to delete. */
public record OfficeFiles(@Nullable Path records, @Nullable Path deletions) {
  static final OfficeFiles NONE = new OfficeFiles(null, null);

  /** Hears what reading finds. Faults and notes begin with their file and line. */
  interface Listener {
    void record(ValidRecord record, long line) throws InterruptedException;

    void deletion(String id) throws InterruptedException;

    void fault(NearjoinException fault);

    default void note(String note) {}
  }

  private interface Taker<T> {
    void take(T entry, long line) throws InterruptedException;
  }

  /** Streams the changes in order, and throws at the first fault. */
  public void read(FileOptions options, ChangeSink sink) throws IOException, InterruptedException {
    visit(
        options,
        new Listener() {
          @Override
          public void record(ValidRecord record, long line) throws InterruptedException {
            sink.put(record);
          }

          @Override
          public void deletion(String id) throws InterruptedException {
            sink.delete(id);
          }

          @Override
          public void fault(NearjoinException fault) {
            throw fault;
          }
        });
  }

  /** Goes on after a fault, as far as the file can still be read. */
  void visit(FileOptions options, Listener listener) throws IOException, InterruptedException {
    if (records != null) {
      visitRecords(records, options, listener);
    }
    if (deletions != null) {
      try (var ids =
          new LineEntryReader<>(
              new TextFile(deletions, options.encoding()), ValidRecord::checkId)) {
        visitEntries(deletions, ids, (id, _) -> listener.deletion(id), listener);
      }
    }
  }

  OfficeFiles withRecords(Path file) {
    return new OfficeFiles(only(records, file), deletions);
  }

  OfficeFiles withDeletions(Path file) {
    return new OfficeFiles(records, only(deletions, file));
  }

  private static void visitRecords(Path file, FileOptions options, Listener listener)
      throws IOException, InterruptedException {
    EntryReader<ValidRecord> opened;
    try {
      opened = openRecords(file, options);
    } catch (NearjoinException e) {
      listener.fault(placed(file.toString(), e));
      return;
    }
    try (opened) {
      if (opened != null) {
        visitEntries(file, opened, listener::record, listener);
      }
    }
  }

  /** Null for a CSV file that is empty, and so has no header. */
  private static @Nullable EntryReader<ValidRecord> openRecords(Path file, FileOptions options)
      throws IOException {
    if (RecordFolder.extension(file).contains("json")) {
      return new LineEntryReader<>(
          new TextFile(file, options.encoding()), line -> ValidRecord.parse(line.getBytes(UTF_8)));
    }
    Optional<CsvHeader> header = CsvHeader.find(file, options);
    return header.isEmpty() ? null : new CsvReader(file, header.get(), options);
  }

  private static <T> void visitEntries(
      Path file, EntryReader<T> reader, Taker<T> taker, Listener listener)
      throws IOException, InterruptedException {
    Chunk<T> chunk;
    do {
      chunk = Chunk.read(reader);
      for (Chunk.Parsed<T> entry : chunk.entries()) {
        if (entry.fault() != null) {
          listener.fault(placed(file + ":" + entry.line(), entry.fault()));
        } else if (entry.value() != null) {
          taker.take(entry.value(), entry.line());
        }
      }
    } while (!chunk.last());
    reader.notes().forEach(note -> listener.note(file + ": " + note));
  }

  private static NearjoinException placed(String place, NearjoinException fault) {
    return new NearjoinException(fault.code(), place + ": " + fault.getMessage());
  }

  private static Path only(@Nullable Path earlier, Path file) {
    if (earlier != null) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "%s and %s are for the same office, and it is unclear which comes first. Keep one."
              .formatted(earlier, file));
    }
    return file;
  }
}
