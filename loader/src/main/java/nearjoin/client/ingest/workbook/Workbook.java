package nearjoin.client.ingest.workbook;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import nearjoin.client.ingest.files.CsvOptions;
import nearjoin.client.ingest.files.EncodedFile;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.client.ingest.files.HeapShare;
import nearjoin.client.ingest.files.PinnedFile;
import nearjoin.client.ingest.files.Unreadable;
import org.jspecify.annotations.Nullable;

/** A workbook's chosen sheet as CSV. Its XML is read once, for all of a load's passes. */
public final class Workbook {
  private final PinnedFile file;
  private @Nullable SheetCopy copy;

  public Workbook(PinnedFile file) {
    this.file = file;
  }

  /** The user's options, less those on delimiters and quotes, which are for a folder's CSV. */
  public static FileOptions optionsForText(FileOptions given) {
    CsvOptions csv = given.csv();
    return given.with(
        new CsvOptions(
            List.of('\t'),
            csv.columns(),
            csv.headerLine(),
            csv.headerRows(),
            CsvOptions.Quotes.NONE,
            true,
            csv.allRows(),
            true));
  }

  public EncodedFile text(FileOptions options) {
    try {
      copy = copy == null ? read(options) : copy;
      return new EncodedFile(copy::open, UTF_8, false);
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      throw Unreadable.as("a workbook", e);
    }
  }

  private SheetCopy read(FileOptions options) throws IOException {
    try (var _ = HeapShare.of("The workbook's text", Archive.check(file.path()))) {
      var read = new SheetCopy(file.path(), options);
      // The library reads by the path, so this must show that it has read the pinned bytes.
      try (InputStream pinned = file.open()) {
        pinned.transferTo(OutputStream.nullOutputStream());
      }
      return read;
    }
  }
}
