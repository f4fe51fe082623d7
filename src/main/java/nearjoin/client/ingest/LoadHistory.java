package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import nearjoin.client.OfficeClient;
import nearjoin.client.ingest.files.PinnedFile;
import nearjoin.client.ingest.rows.IdRule;
import nearjoin.records.sources.LoadedFiles;

/**
 * What an office remembers of one file. The digest of its content outlasts packing, sorting or
 * saving it again, and that of its bytes outlasts other options. That of its rows as written
 * outlasts both at once. All are noted before anything is sent, and the first also once all is
 * saved.
 */
final class LoadHistory {
  private final OfficeClient office;
  private final String content;

  /** The most exact comes first. */
  private final List<String> sent;

  LoadHistory(OfficeClient office, FileCheck.CheckedFile checked) {
    this.office = office;
    content = "c" + HexFormat.of().toHexDigits(checked.contentDigest());

    // Under other ids, or in another sheet, the same bytes are about other records.
    IdRule ids = checked.input().options().rows().id();
    String keys = checked.input().records() == null ? "" : ids.keys().toString();
    HashStream64 hash = Hashing.xxh3_64().hashStream().putLong(checked.pinned().digest());
    hash.putString(ids.prefix()).putString(keys.toLowerCase(Locale.ROOT));
    RecordFile records = checked.input().records();
    String sheet = checked.input().options().sheet();
    if (sheet != null && records != null && records.isWorkbook()) {
      hash.putString(sheet.toLowerCase(Locale.ROOT));
    }
    sent =
        Stream.of(
                "b" + HexFormat.of().toHexDigits(hash.getAsLong()),
                "s" + content.substring(1),
                "s" + HexFormat.of().toHexDigits(checked.rowsDigest()))
            .distinct()
            .toList();
  }

  /** Release 0.4.0 noted one digest of the options and of all an office's files. */
  static boolean wasLoadedByOlderRelease(OfficeClient office, OfficeInput input)
      throws IOException, InterruptedException {
    HashStream64 hash =
        Hashing.xxh3_64().hashStream().putByteArray(input.options().digestText().getBytes(UTF_8));
    byte[] buffer = new byte[1 << 16];
    for (PinnedFile file : input.files()) {
      long size = 0;
      try (InputStream bytes = file.open()) {
        for (int count = bytes.read(buffer); count >= 0; count = bytes.read(buffer)) {
          size += count;
          hash.putBytes(buffer, 0, count);
        }
      }
      hash.putLong(size);
    }
    return office.loaded(HexFormat.of().toHexDigits(hash.getAsLong())).isPresent();
  }

  /** If so, whatever the office now holds otherwise is a later change. */
  boolean contentWasLoaded() throws InterruptedException {
    return office.loaded(content).isPresent();
  }

  /** The sequence number after which any version is newer than this file, if it was sent before. */
  OptionalLong asOf() throws InterruptedException {
    for (String digest : sent) {
      Optional<LoadedFiles> load = office.loaded(digest);
      if (load.isPresent()) {
        return OptionalLong.of(load.get().sequence());
      }
    }
    return OptionalLong.empty();
  }

  void noteAsOf(long sequence) throws InterruptedException {
    for (String digest : sent) {
      office.noteLoaded(new LoadedFiles(digest, 0, sequence));
    }
  }

  void noteContentLoaded(long sequence) throws InterruptedException {
    office.noteLoaded(new LoadedFiles(content, 0, sequence));
  }
}
