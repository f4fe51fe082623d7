package nearjoin.client.ingest;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import nearjoin.client.ingest.files.Advice;
import nearjoin.client.ingest.files.CsvOptions;
import nearjoin.client.ingest.files.EncodedFile;
import nearjoin.client.ingest.files.EntryReader;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.client.ingest.files.PinnedFile;
import nearjoin.client.ingest.json.JsonReader;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.RowOptions;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** The records of a file that is to be checked. They are read as {@code load} would read them. */
public final class UnsavedRecords {
  private static final int BATCH_RECORDS = 50;

  /** Takes a few records, as JSON Lines. */
  public interface Batches {
    void accept(byte[] lines) throws InterruptedException;
  }

  private final String name;
  private final FileOptions options;
  private final EncodedFile file;

  /** Reads the whole file once, so that a bad line is refused before any record is checked. */
  public UnsavedRecords(String name, Path path, Charset encoding)
      throws IOException, InterruptedException {
    this.name = name;
    options = new FileOptions(RowOptions.DEFAULT, CsvOptions.ALL_ROWS, encoding, false);
    file = EncodedFile.of(new PinnedFile(path), options);
    forEachBatch(_ -> {});
  }

  /** A file without records gives one empty batch. */
  public void forEachBatch(Batches batches) throws IOException, InterruptedException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    try (JsonReader reader = new JsonReader(file, false, options)) {
      int count = 0;
      for (ValidRecord record = next(reader); record != null; record = next(reader), count++) {
        if (count == BATCH_RECORDS || lines.size() >= ValidRecord.MAX_BYTES) {
          batches.accept(lines.toByteArray());
          lines.reset();
          count = 0;
        }
        lines.writeBytes(record.toJson());
        lines.write('\n');
      }
    }
    batches.accept(lines.toByteArray());
  }

  private @Nullable ValidRecord next(JsonReader reader) throws IOException {
    try {
      EntryReader.Entry<ValidRecord> entry = reader.next();
      return entry == null ? null : entry.parser().get();
    } catch (NearjoinException e) {
      throw new NearjoinException(
          e.code(), name + ":" + reader.line() + ": " + Advice.without("--(?!encoding)", e), e);
    }
  }
}
