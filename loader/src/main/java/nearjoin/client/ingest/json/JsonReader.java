package nearjoin.client.ingest.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import nearjoin.client.ingest.files.EncodedFile;
import nearjoin.client.ingest.files.EntryReader;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.client.ingest.files.LineEntryReader;
import nearjoin.client.ingest.files.TextFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** The records of a JSON file, in any of its layouts. */
public final class JsonReader implements EntryReader<ValidRecord> {
  private static final Pattern START = Pattern.compile("\\s*(\\[\\s*[{\\]]|\\{\\s*[\"}])");
  private static final int HEAD_CHARS = 4096;

  private final JsonRecords records;
  private final EntryReader<ValidRecord> entries;

  /**
   * @param document whether the file's name says that it is not one record a line
   */
  public JsonReader(EncodedFile file, boolean document, FileOptions options) throws IOException {
    records = new JsonRecords(options);
    if (document || JsonDocumentReader.isNeededFor(file)) {
      entries = new JsonDocumentReader(file, records, options);
    } else {
      boolean isUtf8 = file.encoding().equals(UTF_8);
      TextFile text = file.open();
      entries = new LineEntryReader<>(text, line -> records.parserOf(line, text, isUtf8));
    }
  }

  /** No table's header begins so, whatever the file's name. */
  public static boolean seemsToBeIn(EncodedFile file) throws IOException {
    return START.matcher(file.head(HEAD_CHARS)).lookingAt();
  }

  @Override
  public @Nullable Entry<ValidRecord> next() throws IOException {
    return entries.next();
  }

  @Override
  public long line() {
    return entries.line();
  }

  @Override
  public IdSource idSource() {
    return records.idSource();
  }

  @Override
  public Optional<NearjoinException> faultOfTheWhole() {
    return records.keyPartNeverSeen();
  }

  @Override
  public List<String> lackingColumns() {
    return records.unseenFields();
  }

  @Override
  public boolean linesAreRecords() {
    return entries instanceof LineEntryReader && records.areAllAsWritten();
  }

  @Override
  public List<String> notes() {
    return records.notes();
  }

  @Override
  public void close() throws IOException {
    entries.close();
  }

  @Override
  public List<String> mistypedColumns() {
    return records.mistypedFields();
  }
}
