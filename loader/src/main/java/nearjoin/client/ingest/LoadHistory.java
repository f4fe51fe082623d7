package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import nearjoin.client.OfficeClient;
import nearjoin.client.OfficeClient.Size;
import nearjoin.client.ingest.files.PinnedFile;
import nearjoin.records.rows.IdRule;
import nearjoin.records.rows.RowOptions;
import nearjoin.records.sources.LoadedFiles;

/**
 * What an office remembers of one file. The digest of its content outlasts packing, sorting or
 * saving it again. That of its rows as written also outlasts options for cells, and that of its
 * lines outlasts packing, sorting and any option. All are noted before anything is sent, and the
 * first also once all is saved.
 */
final class LoadHistory {
  private final OfficeClient office;
  private final String content;

  /** Shared only by loads of the same ids. The most exact comes first. */
  private final List<String> ofSameIds;

  /** Shared with loads whose options gave other ids, and whose records this one does not see. */
  private final List<String> ofAnyIds;

  /** Of the rows as written, once all are saved: under any options, and under none. */
  private final List<String> ofWholeLoad;

  /** Earlier releases noted the packed bytes instead of the lines. */
  private final String ofBytes;

  LoadHistory(OfficeClient office, FileCheck.CheckedFile checked) throws IOException {
    this.office = office;
    content = name("c", checked.contentDigest());
    OfficeInput input = checked.input();
    long lines = LinesDigest.of(input);
    HashStream64 linesAndIds =
        Hashing.xxh3_64().hashStream().putLong(lines).putLong(checked.idsDigest());
    List<String> same = new ArrayList<>();
    same.add(name("i", withSheet(linesAndIds, input)));
    same.add(name("s", checked.contentDigest()));
    List<String> any = new ArrayList<>();
    RowOptions rows = input.options().rows();
    boolean rewritesIds = rows.cells().zerosStripped().stream().anyMatch(rows.id()::names);
    (rewritesIds ? any : same).add(name("s", checked.rowsDigest()));
    any.add(name("b", withIdRule(lines, input)));
    ofSameIds = same.stream().distinct().toList();
    ofWholeLoad =
        rewritesIds || input.records() == null
            ? List.of()
            : List.of(name("w", checked.rowsDigest()), name("c", checked.rowsDigest()));
    ofAnyIds = List.copyOf(any);
    ofBytes = name("b", withIdRule(checked.pinned().digest(), input));
  }

  private static String name(String kind, long digest) {
    return kind + HexFormat.of().toHexDigits(digest);
  }

  /** Under another key or prefix, or in another sheet, the same bytes are about other records. */
  private static long withIdRule(long digest, OfficeInput input) {
    IdRule ids = input.options().rows().id();
    String keys = input.records() == null ? "" : ids.keys().toString();
    HashStream64 hash = Hashing.xxh3_64().hashStream().putLong(digest);
    return withSheet(hash.putString(ids.prefix()).putString(keys.toLowerCase(Locale.ROOT)), input);
  }

  private static long withSheet(HashStream64 hash, OfficeInput input) {
    RecordFile records = input.records();
    String sheet = input.options().sheet();
    if (sheet != null && records != null && records.isWorkbook()) {
      hash.putString(sheet.toLowerCase(Locale.ROOT));
    }
    return hash.getAsLong();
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

  /** If so, each of its ids that has no record was deleted, whatever the options were. */
  boolean rowsWereLoaded() throws InterruptedException {
    for (String digest : ofWholeLoad) {
      if (office.loaded(digest).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** From when on any write is newer than this file, if it was sent before. */
  Optional<LoadedFiles> asOf() throws InterruptedException {
    for (String digest :
        Stream.of(ofSameIds, List.of(ofBytes), ofAnyIds)
            .flatMap(List::stream)
            .distinct()
            .toList()) {
      Optional<LoadedFiles> load = office.loaded(digest);
      if (load.isPresent()) {
        return load;
      }
    }
    return Optional.empty();
  }

  void noteBegun(Size asOf) throws InterruptedException {
    note(asOf, Optional::isEmpty);
  }

  /** All is saved, and the writes after {@code start} and up to {@code end} are the file's own. */
  void noteOwnWrites(long start, Size end) throws InterruptedException {
    // Any other write since a shared note may be a correction under an id that this load lacks.
    note(end, shared -> shared.filter(load -> load.sequence() == start).isPresent());
  }

  private void note(Size asOf, Predicate<Optional<LoadedFiles>> replacesShared)
      throws InterruptedException {
    long touch = Objects.requireNonNullElse(asOf.touch(), 0L);
    for (String digest : ofSameIds) {
      office.noteLoaded(new LoadedFiles(digest, touch, asOf.sequence()));
    }
    for (String digest : ofAnyIds) {
      if (replacesShared.test(office.loaded(digest))) {
        office.noteLoaded(new LoadedFiles(digest, touch, asOf.sequence()));
      }
    }
  }

  void noteContentLoaded(long sequence) throws InterruptedException {
    office.noteLoaded(new LoadedFiles(content, 0, sequence));
    if (!ofWholeLoad.isEmpty() && !ofWholeLoad.contains(content)) {
      office.noteLoaded(new LoadedFiles(ofWholeLoad.getFirst(), 0, sequence));
    }
  }
}
