package nearjoin.client.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import nearjoin.client.ingest.csv.CsvHeader;
import nearjoin.client.ingest.csv.CsvReader;
import nearjoin.client.ingest.files.EncodedFile;
import nearjoin.client.ingest.files.EntryReader;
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
  private static final String ZIP = "504b0304";

  /** The letters PAR1 and the start of a Thrift structure, which no text has. */
  private static final String PARQUET = "5041523115";

  private final PinnedFile pinned;
  private final String extension;
  private final boolean isParquet;
  private final @Nullable Workbook workbook;

  RecordFile(Path path) throws IOException {
    pinned = new PinnedFile(path);
    extension = RecordFolder.extension(path);
    String start =
        HexFormat.of()
            .formatHex(pinned.read(0, (int) Math.min(pinned.size(), PARQUET.length() / 2)));
    isParquet = start.equals(PARQUET) || RecordFolder.isParquet(path);
    workbook = start.startsWith(ZIP) || RecordFolder.isWorkbook(path) ? new Workbook(pinned) : null;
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
    } else if (isParquet) {
      return ParquetReader.open(pinned, options.rows());
    }
    EncodedFile file = EncodedFile.of(pinned, options);
    boolean document = extension.matches("(geo)?json");
    if (file.isBlank() && document) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The file is empty, as a failed export is. JSON without records is [].");
    }
    if (RecordFolder.isJson(pinned.path())
        || (!options.csv().areGiven() && JsonReader.seemsToBeIn(file))) {
      return new JsonReader(file, document, options);
    }
    return openCsv(file, options);
  }

  private static @Nullable EntryReader<ValidRecord> openCsv(EncodedFile file, FileOptions options)
      throws IOException {
    Optional<CsvHeader> header = CsvHeader.find(file, options);
    return header.isEmpty() ? null : new CsvReader(file, header.get(), options);
  }
}
