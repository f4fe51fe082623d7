package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import nearjoin.client.ingest.files.EncodedFile;
import nearjoin.client.ingest.files.EntryReader;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.client.ingest.files.LineEntryReader;
import nearjoin.client.ingest.files.ParsedEntries;
import nearjoin.client.ingest.files.PinnedFile;
import nearjoin.client.ingest.files.TextFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.ChangeSink;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** The changes that an office's files hold. Every pass over them gives the same. */
record OfficeInput(
    @Nullable RecordFile records, @Nullable PinnedFile deletions, FileOptions options) {
  /** JSON leaves out a field that has no value, so fewer records do not show that none has it. */
  private static final int RECORDS_THAT_SHOW_ALL_FIELDS = 1_000;

  /** Hears what reading finds. Faults and notes begin with their file and line. */
  interface Listener {
    void record(ValidRecord record, long line) throws InterruptedException;

    void deletion(String id) throws InterruptedException;

    void fault(NearjoinException fault);

    default void note(String note) {}

    /** The records are JSON without the field that the options name, and kept their own ids. */
    default void keptOwnIds() {}

    /** See {@link EntryReader#linesAreRecords}. */
    default void linesAreRecords() {}

    /** The file has records, and none of these columns, which the options name. */
    default void lacks(List<String> columns) {}
  }

  private interface Opener<T> {
    /** Null as from {@link RecordFile#open}. */
    @Nullable EntryReader<T> open() throws IOException;
  }

  private interface Taker<T> {
    void take(T entry, long line) throws InterruptedException;
  }

  /** Streams the changes in order, and throws at the first fault. */
  void read(ChangeSink sink) throws IOException, InterruptedException {
    read(sink, Map.of());
  }

  /** The same, but of each id in {@code finalRecords}, only the record of that number, from 1. */
  void read(ChangeSink sink, Map<String, Long> finalRecords)
      throws IOException, InterruptedException {
    visit(
        new Listener() {
          private long number;

          @Override
          public void record(ValidRecord record, long line) throws InterruptedException {
            number++;
            if (finalRecords.getOrDefault(record.id(), number) == number) {
              sink.put(record);
            }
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

  /** For a file of records whose {@linkplain EntryReader#linesAreRecords lines need no parsing}. */
  void copyLinesTo(Uploader uploader) throws IOException, InterruptedException {
    PinnedFile file = Objects.requireNonNull(records).pinned();
    try (var lines =
        new LineEntryReader<>(encoded(file).open(), line -> () -> line.getBytes(UTF_8))) {
      for (var line = lines.next(); line != null; line = lines.next()) {
        uploader.putJson(line.parser().get());
      }
    }
  }

  /** Goes on after a fault, as far as the file can still be read. */
  void visit(Listener listener) throws IOException, InterruptedException {
    if (records != null) {
      visitFile(records.pinned(), this::openRecords, listener::record, listener);
    }
    if (deletions != null) {
      String prefix = options.rows().id().prefix();
      visitFile(
          deletions,
          () -> openIds(encoded(deletions)),
          (id, _) -> listener.deletion(prefix + id),
          listener);
    }
  }

  /** Whether the header, or the first JSON record, has the id column that the options name. */
  boolean hasNamedIdColumn() throws IOException {
    try (EntryReader<ValidRecord> reader = openRecords()) {
      if (reader == null) {
        return false;
      }
      reader.next();
      return reader.idSource() == EntryReader.IdSource.NAMED_COLUMN;
    }
  }

  /** Those that the options name, and that the header or the first JSON records do not have. */
  List<String> columnsLackingAtTheStart() throws IOException {
    try (EntryReader<ValidRecord> reader = openRecords()) {
      if (reader == null) {
        return options.rows().namedColumns();
      }
      for (int count = 0; !reader.hasHeader() && count < RECORDS_THAT_SHOW_ALL_FIELDS; count++) {
        EntryReader.Entry<ValidRecord> entry = reader.next();
        if (entry == null) {
          break;
        }
        var _ = entry.parser().get();
      }
      return reader.lackingColumns();
    }
  }

  List<PinnedFile> files() {
    return Stream.of(records == null ? null : records.pinned(), deletions)
        .filter(Objects::nonNull)
        .toList();
  }

  private EncodedFile encoded(PinnedFile file) throws IOException {
    return EncodedFile.of(file, options);
  }

  private <T> void visitFile(PinnedFile file, Opener<T> opener, Taker<T> taker, Listener listener)
      throws IOException, InterruptedException {
    EntryReader<T> opened;
    try {
      opened = opener.open();
    } catch (NearjoinException e) {
      listener.fault(placed(file.path().toString(), e));
      return;
    }
    try (opened) {
      if (opened != null) {
        visitEntries(file.path(), opened, taker, listener);
      } else {
        listener.note(
            file.path() + ": The file is empty, without even a header. Did its export fail?");
      }
    }
  }

  private static EntryReader<String> openIds(EncodedFile file) throws IOException {
    TextFile text = file.open();
    return new LineEntryReader<>(text, line -> () -> ValidRecord.checkId(text.requireValid(line)));
  }

  private @Nullable EntryReader<ValidRecord> openRecords() throws IOException {
    return records == null ? null : records.open(options);
  }

  private static <T> void visitEntries(
      Path file, EntryReader<T> reader, Taker<T> taker, Listener listener)
      throws IOException, InterruptedException {
    ParsedEntries<T> entries = new ParsedEntries<>(reader);
    long count = 0;
    for (var chunk = entries.nextChunk(); !chunk.isEmpty(); chunk = entries.nextChunk()) {
      for (ParsedEntries.Parsed<T> entry : chunk) {
        if (entry.fault() != null) {
          listener.fault(placed(file + ":" + entry.line(), entry.fault()));
        } else if (entry.value() != null) {
          count++;
          taker.take(entry.value(), entry.line());
        }
      }
    }
    reader.faultOfTheWhole().ifPresent(fault -> listener.fault(placed(file.toString(), fault)));
    reader.notes().forEach(note -> listener.note(file + ": " + note));
    if (count >= (reader.hasHeader() ? 1 : RECORDS_THAT_SHOW_ALL_FIELDS)) {
      listener.lacks(reader.lackingColumns());
    } else {
      listener.lacks(reader.mistypedColumns());
    }
    if (reader.idSource() == EntryReader.IdSource.OWN_ID) {
      listener.keptOwnIds();
    }
    if (reader.linesAreRecords()) {
      listener.linesAreRecords();
    }
  }

  private static NearjoinException placed(String place, NearjoinException fault) {
    return new NearjoinException(fault.code(), place + ": " + fault.getMessage());
  }
}
