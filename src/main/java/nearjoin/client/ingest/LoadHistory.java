package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import nearjoin.client.OfficeClient;
import nearjoin.records.sources.LoadedFiles;

/**
 * What an office remembers of one file, under two digests. That of its content is noted once all is
 * saved, and outlasts packing, sorting or saving it again. That of its bytes is noted before
 * anything is sent, and outlasts other options and a load that broke off.
 */
final class LoadHistory {
  private final OfficeClient office;
  private final PinnedFile file;
  private final FileOptions options;
  private final String content;
  private final String bytes;

  LoadHistory(OfficeClient office, FileCheck.CheckedFile checked) {
    this.office = office;
    file = checked.pinned();
    options = checked.input().options();
    content = "c" + HexFormat.of().toHexDigits(checked.contentDigest());
    // Under other ids, the same bytes are about other records.
    IdRule ids = options.rows().id();
    String keys = checked.input().records() == null ? "" : ids.keys().toString();
    HashStream64 hash = Hashing.xxh3_64().hashStream().putLong(file.digest());
    hash.putString(ids.prefix()).putString(keys.toLowerCase(Locale.ROOT));
    bytes = "b" + HexFormat.of().toHexDigits(hash.getAsLong());
  }

  /** Release 0.4.0 noted one digest of the options and of all an office's files. */
  static boolean wasLoadedByOlderRelease(OfficeClient office, OfficeInput input)
      throws IOException, InterruptedException {
    HashStream64 hash = olderHash(input.options());
    for (PinnedFile file : input.files()) {
      addFile(file.open(), List.of(hash));
    }
    return office.loaded(HexFormat.of().toHexDigits(hash.getAsLong())).isPresent();
  }

  /**
   * As {@link #asOf}, if release 0.4.0 loaded this file by itself and not packed. Its options are
   * in the digest, so only the likely ones can be tried: today's, and the defaults with today's
   * ids.
   */
  OptionalLong asOfOlderRelease() throws IOException, InterruptedException {
    CsvOptions csv = options.csv();
    var usualQuotes =
        new CsvOptions(
            csv.delimiters(), csv.columns(), CsvOptions.DEFAULT.quotes(), csv.escapes(), false);
    var onlyIds = new RowOptions(options.rows().id(), List.of(), CellRules.NONE);
    List<HashStream64> hashes =
        Stream.of(
                options,
                new FileOptions(
                    options.rows(), usualQuotes, options.encoding(), options.lastRepeatWins()),
                new FileOptions(onlyIds, CsvOptions.DEFAULT, UTF_8, false))
            .distinct()
            .map(LoadHistory::olderHash)
            .toList();
    try (InputStream stored = file.open()) {
      boolean packed = file.path().toString().toLowerCase(Locale.ROOT).endsWith(".gz");
      addFile(packed ? new GZIPInputStream(stored) : stored, hashes);
    } catch (ZipException notPackedAfterAll) {
      return OptionalLong.empty();
    }
    LongStream.Builder sequences = LongStream.builder();
    for (HashStream64 hash : hashes) {
      office
          .loaded(HexFormat.of().toHexDigits(hash.getAsLong()))
          .ifPresent(load -> sequences.add(load.sequence()));
    }
    return sequences.build().max();
  }

  private static HashStream64 olderHash(FileOptions options) {
    return Hashing.xxh3_64().hashStream().putByteArray(options.digestText().getBytes(UTF_8));
  }

  private static void addFile(InputStream bytes, List<HashStream64> hashes) throws IOException {
    byte[] buffer = new byte[1 << 16];
    long size = 0;
    try (bytes) {
      for (int count = bytes.read(buffer); count >= 0; count = bytes.read(buffer)) {
        size += count;
        for (HashStream64 hash : hashes) {
          hash.putBytes(buffer, 0, count);
        }
      }
    }
    for (HashStream64 hash : hashes) {
      hash.putLong(size);
    }
  }

  /** If so, whatever the office now holds otherwise is a later change. */
  boolean contentWasLoaded() throws InterruptedException {
    return office.loaded(content).isPresent();
  }

  /** The sequence number after which any version is newer than this file, if it was sent before. */
  OptionalLong asOf() throws InterruptedException {
    return office.loaded(bytes).stream().mapToLong(LoadedFiles::sequence).findAny();
  }

  void noteAsOf(long sequence) throws InterruptedException {
    office.noteLoaded(new LoadedFiles(bytes, 0, sequence));
  }

  void noteContentLoaded(long sequence) throws InterruptedException {
    office.noteLoaded(new LoadedFiles(content, 0, sequence));
  }
}
