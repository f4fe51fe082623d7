package nearjoin.client.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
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

  private interface Opener<T> {
    /** Null for a CSV file that is empty, and so has no header. */
    @Nullable EntryReader<T> open(EncodedFile file) throws IOException;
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
      visitFile(records, options, file -> openRecords(file, options), listener::record, listener);
    }
    if (deletions != null) {
      String prefix = options.rows().id().prefix();
      visitFile(
          deletions,
          options,
          OfficeFiles::openIds,
          (id, _) -> listener.deletion(prefix + id),
          listener);
    }
  }

  List<Path> paths() {
    return Stream.of(records, deletions).filter(Objects::nonNull).toList();
  }

  OfficeFiles withRecords(Path file) {
    return new OfficeFiles(only(records, file), deletions);
  }

  OfficeFiles withDeletions(Path file) {
    return new OfficeFiles(records, only(deletions, file));
  }

  private static <T> void visitFile(
      Path file, FileOptions options, Opener<T> opener, Taker<T> taker, Listener listener)
      throws IOException, InterruptedException {
    EntryReader<T> opened;
    try {
      opened = opener.open(EncodedFile.of(file, options.encoding()));
    } catch (NearjoinException e) {
      listener.fault(placed(file.toString(), e));
      return;
    }
    try (opened) {
      if (opened != null) {
        visitEntries(file, opened, taker, listener);
      }
    }
  }

  private static EntryReader<String> openIds(EncodedFile file) throws IOException {
    TextFile text = file.open();
    return new LineEntryReader<>(text, line -> () -> ValidRecord.checkId(text.requireValid(line)));
  }

  private static @Nullable EntryReader<ValidRecord> openRecords(
      EncodedFile file, FileOptions options) throws IOException {
    if (!RecordFolder.extension(file.path()).contains("json")) {
      Optional<CsvHeader> header = CsvHeader.find(file, options);
      return header.isEmpty() ? null : new CsvReader(file, header.get(), options);
    }
    JsonRecords records = new JsonRecords(options.rows());
    if (RecordFolder.extension(file.path()).matches("(geo)?json")
        || JsonDocumentReader.isNeededFor(file)) {
      return new JsonDocumentReader(file, records);
    }
    TextFile text = file.open();
    return new LineEntryReader<>(text, line -> records.parserOf(line, text));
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
