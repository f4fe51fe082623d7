package nearjoin.client.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import nearjoin.client.ingest.csv.CsvHeader;
import nearjoin.client.ingest.csv.CsvReader;
import nearjoin.client.ingest.files.EncodedFile;
import nearjoin.client.ingest.files.EntryReader;
import nearjoin.client.ingest.files.FileKind;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.client.ingest.files.PinnedFile;
import nearjoin.client.ingest.json.JsonReader;
import nearjoin.client.ingest.parquet.ParquetReader;
import nearjoin.client.ingest.workbook.Workbook;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** A file of records, with the reader that its first bytes or else its name call for. */
final class RecordFile {
  private final PinnedFile pinned;
  private final String extension;
  private final FileKind kind;
  private final @Nullable Workbook workbook;

  RecordFile(Path path) throws IOException {
    pinned = new PinnedFile(path);
    extension = FileKind.extension(path);
    kind = FileKind.of(pinned);
    workbook = kind == FileKind.WORKBOOK ? new Workbook(pinned) : null;
  }

  PinnedFile pinned() {
    return pinned;
  }

  boolean isWorkbook() {
    return workbook != null;
  }

  /** Null for a table that is empty, and so has no header. */
  @Nullable EntryReader<ValidRecord> open(FileOptions options) throws IOException {
    if (workbook != null) {
      return openCsv(workbook.text(options), Workbook.optionsForText(options));
    } else if (kind == FileKind.UNREADABLE) {
      throw FileKind.unreadable();
    } else if (kind == FileKind.PARQUET) {
      return ParquetReader.open(pinned, options.rows());
    }
    EncodedFile file = EncodedFile.of(pinned, options);
    boolean document = extension.matches("(geo)?json");
    if (file.isBlank() && document) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The file is empty, as a failed export is. JSON without records is [].");
    }
    if (holdsJson(file, options)) {
      return new JsonReader(file, document, options);
    }
    return openCsv(file, options);
  }

  boolean isJson(FileOptions options) throws IOException {
    return kind == FileKind.TEXT && holdsJson(EncodedFile.of(pinned, options), options);
  }

  private boolean holdsJson(EncodedFile file, FileOptions options) throws IOException {
    return RecordFolder.isJson(pinned.path())
        || (!options.csv().areGiven() && JsonReader.seemsToBeIn(file));
  }

  private static @Nullable EntryReader<ValidRecord> openCsv(EncodedFile file, FileOptions options)
      throws IOException {
    Optional<CsvHeader> header = CsvHeader.find(file, options);
    return header.isEmpty() ? null : new CsvReader(file, header.get(), options);
  }
}
